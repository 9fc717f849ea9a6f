# `ALTER COLUMN` kept an old `STORED` value (sql-102)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** A new constant expression was never applied to the existing rows.
- **Cause:** With the first fix of [sql-91](sql-91-update-changes-unrelated-stored-column.md), an `UPDATE` kept a `STORED` column without an assigned input.
- **Fix:** That fix was undone.
- **Cost:** None, since the second fix of sql-91.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/alter-table.js`.
