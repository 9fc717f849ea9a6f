# A bounded read after a failed COMMIT was stale (client-92)

- **Found by:** the independent check of the clients.
- **Symptom:** A transaction had written only a temporary table, and violated a deferred foreign key. Its `COMMIT` failed, and a read of the same request with a bound of 100 ms missed a write from 1 s earlier.
- **Cause:** `ComputeFreshness()` omits the hints after a `COMMIT` from `max_snapshot_age`, but a failed `COMMIT` keeps the snapshot. Including them would refuse unhinted reads before a successful `COMMIT`.
- **Fix:** `CheckStep()` refuses a hinted read if an outdated snapshot is still pinned after the request's `COMMIT` or `ROLLBACK`.
- **Cost:** The primary does not parse hints. In that state, any read whose text contains `max_staleness_ms=` gets 400, even if the snapshot is within its bound.
- **Test:** `freshness/comment-bound-holds-after-failed-commit.js`.
