# An `UPDATE` of an unrelated column deleted a row (sql-151)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** A `STORED` column with `UNIQUE ON CONFLICT REPLACE` got the value of another row, which was deleted.
- **Cause:** Since the fix of sql-91, the index resolves the conflicts of a value that changes although no input is assigned.
- **Fix:** Such a conflict fails the statement instead, unless it assigns the primary key or another column of that index.
- **Cost:** The `UPDATE` fails until it also assigns an input of the column.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/generated-columns.js`.
