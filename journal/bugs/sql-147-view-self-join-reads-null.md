# A self-join of a view read NULL (sql-147)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** The second reference to a `UNION ALL` view read NULL for a column that the first did not use.
- **Cause:** SQLite replaces unused columns with NULL, and marks each changed `SELECT` as not reusable. The self-join checked only the last, which already had NULL there.
- **Fix:** The last one is marked too.
- **Cost:** Such a view is computed twice.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/queries.js`.
