# A trigger reused the wrong subquery (sql-144)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** An `IN` subquery in a trigger had the result of another one in a view, so the trigger wrote wrong rows.
- **Cause:** SQLite identifies equal subqueries by an id. A trigger's ids come from the schema, and those of its views from another counter with the same start.
- **Fix:** The second counter has a disjoint range. Switching the reuse off would evaluate a subquery with `random()` twice.
- **Cost:** None.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/queries.js`.
