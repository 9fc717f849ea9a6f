# libsql assumed a transaction that its own close had ended (client-31)

- **Found by:** the independent check of the clients.
- **Symptom:** After `exec("BEGIN; failing; COMMIT")`, `inTransaction` was true, but an `INSERT` autocommitted and outlived `ROLLBACK`. The report's other two cases are in client-26.
- **Cause:** The driver asks `get_autocommit` before its `close`, and keeps that answer.
- **Fix:** For this driver, such a pipeline reports the state after the `close`. Requiring a `ROLLBACK`, as local SQLite does, was rejected: with 0.2.0 that
  `ROLLBACK` failed, so applications that work today send none.
- **Tests:** `tests/regressions/drivers/libsql-failed-commit-keeps-stream.js`.
- **Cost and limits:** None.
