# An `UPDATE` turned nested JSON into a string (sql-107)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** A `STORED` column that used another one had an object after `INSERT`, and a string after `UPDATE`.
- **Cause:** The first fix of [sql-91](sql-91-update-changes-unrelated-stored-column.md) read an unchanged `STORED` column from the row, which has no subtype.
- **Fix:** That fix was undone. A further patch that also computed the `STORED` inputs passed the script, but had no independent check.
- **Cost:** None, since the second fix of sql-91.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/generated-columns.js`.
