# The planner assumed a wrong order of a subquery (sql-143)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** Groups came in the wrong order, and `max()` was wrong.
- **Cause:** SQLite skipped a sort because of a subquery's `ORDER BY`, which had another direction or was omitted later.
- **Fix:** That optimization is off, except in the case of [sql-152](sql-152-disabled-plans-read-whole-table.md).
- **Cost:** A query that repeats the order of its subquery sorts again.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/queries.js`.
