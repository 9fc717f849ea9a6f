# drizzle-kit push with the dialect sqlite drops concurrent writes (client-78, open)

- **Found by:** the independent check of the clients.
- **Symptom:** A push that rebuilds an unreferenced table exits with 0, and 7 of 244 acknowledged rows are missing.
- **Cause:** With that dialect, the tool sends `INSERT ... SELECT`, `DROP TABLE` and `RENAME` as separate autocommit requests.
- **Fix:** None. The node receives an ordinary `DROP TABLE` on a new stream, and could tell it from an intended one only by guessing from table names.
  The dialect `turso` uses a transaction and loses no row, so docs/orms.md requires it.
- **Tests:** `tests/regressions/open/client-78-*.js`.
