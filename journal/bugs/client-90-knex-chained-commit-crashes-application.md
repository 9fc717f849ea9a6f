# A chained Knex commit() ended the application at a failed COMMIT (client-90)

- **Found by:** the independent check of the clients. It was a regression of the fix of client-75 that client-80's fix did not cover.
- **Symptom:** A callback that ran `query.then(trx.commit, trx.rollback)` and dropped the promise ended Node if the `COMMIT` failed. No data was lost.
- **Cause:** `commit()` marked only its own promise as handled. The promise of `then()` adopts the rejection and has no handler.
- **Fix:** `commit()` of `@wakedb/knex` returns an `OptionalResult`. While it calls a rejection handler, a V8 promise hook shows which promises that handler settles, and it marks those as handled.
- **Test:** `drivers/knex-failed-commit-is-handled.js` runs seven forms of callback on both transports. Without the hook, the two chained ones are unhandled rejections.

| Option | Outcome |
|---|---|
| Resolve in a transaction with a callback | Code after `await trx.commit()` would acknowledge a lost transaction, as in client-75. |
| Never settle if `commit` is called without its receiver | A later `catch()` or `finally()` of the chain would never run. |
| Return a subclass of `Promise` from the transaction's queries | It misses `Promise.all(queries).then(trx.commit, trx.rollback)`. |
| An `unhandledRejection` listener | It changes the behavior of the whole process. |
