# A full-text flush overwrote `changes()` (sql-154)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** After a full-text write and an `UPDATE` of no row, `INSERT ... WHERE changes() > 0` inserted a row.
- **Cause:** A statement journal flushes full-text indexes, whose nested statements set the count.
- **Fix:** The count is restored after a module's savepoint method.
- **Cost:** None.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/virtual-tables.js`.
