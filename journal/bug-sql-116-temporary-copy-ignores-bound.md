# A copy into a temporary table ignores its staleness bound (sql-116, open)

- **Found by:** the work on [sql-113](bug-sql-113-bound-aborts-transaction-before-fresh-read.md), as a limit of its fix.
- **Symptom:** In an open transaction, `CREATE TEMP TABLE ... AS SELECT` with `max_staleness_ms=100` misses a row that was committed 300 ms earlier. A `SELECT` with that bound gets 400.
- **Cause, from reading:** `TransactionHost::CheckStep()` checks the snapshot's age only before a read. This statement counts as a write, but stays on the old snapshot.
- **Fix:** None was attempted.
- **Test:** `open/sql-116-temporary-copy-ignores-bound`.
