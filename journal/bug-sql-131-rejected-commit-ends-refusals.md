# A refused COMMIT ends the refusals behind a failed BEGIN (sql-131, open)

- **Found by:** the independent check of the fix of sql-121.
- **Symptom:** After a failed `BEGIN` and a `COMMIT` that gets `SQL_MANY_STATEMENTS`, the request's next `INSERT` autocommits.
- **Cause:** `IsCommitOrRollback()` examines only the first statement of the text.
- **Fix:** None was tried.
- **Tests:** `tests/regressions/open/sql-131-*.js`.
