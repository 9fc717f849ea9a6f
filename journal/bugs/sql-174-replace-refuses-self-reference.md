# `REPLACE` refused a row that references itself (sql-174)

- **Found by:** The second independent check of the SQL fixes.
- **Symptom:** A false foreign key violation if the child and parent columns had different affinities.
- **Cause:** SQLite compares a row with itself without the parent's affinity. The lookup that sql-162 restored exposed that for `REPLACE`.
- **Fix:** That comparison applies the parent's affinity, as the search for another row does.
- **Cost:** One instruction per row.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
