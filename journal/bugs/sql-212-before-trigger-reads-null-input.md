# A `BEFORE UPDATE` trigger read NULL for a generated column (sql-212)

- **Found by:** A review of release 0.3.0. Stock SQLite 3.53.4 does the same.
- **Symptom:** `new.g` was computed with NULL for each input that neither `SET` nor the trigger names. An expression such as `json_object(label, value)` failed the statement, even if no trigger read it.
- **Cause:** SQLite loads only the columns in the triggers' mask, and then computes every generated column.
- **Fix:** A table with generated columns loads all columns. Extending the mask only if a trigger reads a generated column would have kept the second symptom.
- **Cost:** Such a table with a `BEFORE UPDATE` trigger reads its unassigned columns twice.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/generated-columns.js`.
