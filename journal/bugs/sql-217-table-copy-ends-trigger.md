# A trigger ended after `INSERT ... SELECT *` (sql-217)

- **Found by:** Reading the code for [sql-213](sql-213-table-copy-keeps-violation.md), whose first design would have used that branch.
- **Symptom:** If the destination was empty and had a unique index, the trigger's remaining statements did not run, and the write succeeded without them.
- **Cause:** SQLite compiles both the copy of records and the insertion of rows, and ends the former with `OP_Halt`.
- **Fix:** A trigger inserts rows one by one.
- **Cost:** Such a copy is slower.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/writes.js`.
