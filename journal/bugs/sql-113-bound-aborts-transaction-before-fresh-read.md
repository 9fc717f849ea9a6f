# A staleness bound aborted a transaction whose read would be fresh (sql-113)

- **Found by:** the independent check of SQL. It is a regression of the fix of core-22.
- **Symptom:** In a transaction with an old snapshot, a request got 400 although its bounded read followed a write, a `RELEASE` or a sequence with `COMMIT`.
- **Cause:** The primary checked the snapshot's age once, before the program. The text does not show whether a statement leaves the snapshot: a write can fail or change only a temporary table.
- **Fix:** `TransactionHost::CheckStep()` checks the age before each read. While the old snapshot is pinned, the request has committed nothing.
- **Cost:** Two virtual calls per step.
- **Limits:** A request still has one bound, so an unhinted read of the old snapshot before such a write gets 400.
  A write's bound is not checked, also for `CREATE TEMP TABLE ... AS SELECT`, which reads the old snapshot ([sql-116](sql-116-temporary-copy-ignores-bound.md)).
- **Test:** `freshness/fresh-read-keeps-bounded-transaction.js`.
