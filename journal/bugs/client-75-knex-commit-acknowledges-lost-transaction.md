# Knex's commit() resolved for a lost transaction (client-75)

- **Found by:** the independent check of the clients.
- **Symptom:** With the client of docs/orms.md, `await transaction.commit()` resolved although the node had refused the `COMMIT`.
- **Cause:** For every database, Knex reports that error only through `executionPromise`, which a transaction without a callback discards.
- **Fix:** `commit()` of `@wakedb/knex` awaits that promise. After a SQL error it also sends `ROLLBACK`: Knex sends none, so a deferred constraint left the write lock held.
- **Tests:** `drivers/knex-commit-reports-lost-transaction.slow.js` and `drivers/knex-failed-commit-is-handled.js`. Both fail with `STOCK_KNEX=1`.
- **Cost and limits:** With `@libsql/knex-libsql`, the application must await `executionPromise` itself.

## Why no node can fix the stock client

Checked again in Knex 3.3: `Transaction.query()` catches every error of the `COMMIT`, passes it to `executionPromise`, and resolves. A status, a SQL error and a broken connection all take that path.
Only a response that never arrives keeps `commit()` from resolving, and a hang is no report. Refusing the driver is not possible either, since its requests are those of any client of `@libsql/hrana-client`.
