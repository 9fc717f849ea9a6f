# A read after a failed COMMIT ignored the header's bound (client-100)

- **Found by:** the independent check of the fix of client-92.
- **Symptom:** In one request, a read behind a failed `COMMIT` returned a snapshot that was older than `Wakedb-Max-Staleness-Ms`.
- **Cause:** The bound for snapshots omits the reads behind a `COMMIT`, and the fix of client-92 covered only comments.
- **Fix:** Such a read is checked against the request's own bound.
- **Cost and limits:** An authentication token can lower that bound, so the read can be refused early. If anything lowers it to 0, the read is not checked.
- **Tests:** `tests/regressions/freshness/header-bound-holds-after-failed-commit.js`.
