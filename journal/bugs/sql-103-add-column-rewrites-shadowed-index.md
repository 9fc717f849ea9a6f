# `ADD COLUMN` damaged the definition of an index (sql-103)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** A partial unique index accepted duplicates, or `ADD COLUMN` failed.
- **Cause:** The first fix of [sql-105](sql-105-add-column-with-quoted-index-key.md) requoted strings with a function that resolves names against a temporary table of the same name.
- **Fix:** That fix was undone.
- **Cost:** None, since the second fix of sql-105.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/alter-table.js`.
