# An authentication token's staleness bound aborted a transaction (core-21)

- **Found by:** the independent check of the core.
- **Symptom:** With a new token for one database, a read with a bound of 20 s got 400 in a transaction that was 1 s old. With only a commit token, it got 400 after 27 s.
- **Cause:** R4 and R5 lower a request's `max_staleness`, and the fix of core-03 compared the transaction's snapshot with that value.
- **Fix:** `Freshness::LowerMaxStaleness()` keeps the client's bound in `max_snapshot_age`, which the primary checks. R4 and R5 need no bound on an open transaction, because it ends with its epoch.
- **Cost:** A forwarded query has one more field of format level 3. One that is forwarded on a lower level keeps the earlier behavior.
- **Tests:** `freshness/authentication-bound-keeps-transaction.slow.js` and the unit test of [core-22](core-22-bound-in-transaction-ignored-when-lowered-to-zero.md).
