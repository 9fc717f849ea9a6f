# Knex's commit() resolved for a lost transaction (client-75)

- **Found by:** the independent check of the clients.
- **Symptom:** With the client of docs/orms.md, `await transaction.commit()` resolved although the node had refused the `COMMIT`.
- **Cause:** For every database, Knex reports that error only through `executionPromise`, which a transaction without a callback discards.
- **Fix:** The documented client's `commit()` awaits that promise.
- **Tests:** `tests/regressions/drivers/knex-commit-reports-lost-transaction.slow.js` runs the documented code.
- **Cost and limits:** With `@libsql/knex-libsql`, the application must await `executionPromise` itself (`tests/regressions/open/client-75-*.js`).
