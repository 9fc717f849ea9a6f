# A copy into a temporary table ignored its staleness bound (sql-116)

- **Found by:** the work on [sql-113](sql-113-bound-aborts-transaction-before-fresh-read.md), as a limit of its fix.
- **Symptom:** In an open transaction, `CREATE TEMP TABLE ... AS SELECT` with `max_staleness_ms=100` missed a row that was committed 300 ms earlier.
- **Cause:** The snapshot's age was checked only before a read. This statement counts as a write, but stays on the old snapshot. So does any other write to a temporary table.
- **Fix:** If the snapshot exceeds a write's bound, the runner examines the compiled statement after its first step, before any row is returned.
  It gets 400 if it writes only temporary tables and reads the main database or a virtual table, also through a trigger. The error discards the connection, and with it the statement's effects.
  Refusing every write to a temporary table was rejected: with a default bound, it would abort transactions that read nothing stale.
- **Cost:** One more call of the sandbox, only if the bound is exceeded.
- **Tests:** `freshness/temporary-copy-obeys-bound.js` and `SnapshotAgeTest.ABoundAppliesToEachWriteThatReadsTheSnapshot`.
