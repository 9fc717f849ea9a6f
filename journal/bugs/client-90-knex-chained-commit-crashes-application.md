# A chained Knex commit() ends the application at a failed COMMIT (client-90, open)

- **Found by:** the independent check of the clients. It is a regression of the fix of client-75 that client-80's fix does not cover.
- **Symptom:** With the documented client, a callback that runs `query.then(trx.commit, trx.rollback)` and drops the promise ends Node if the `COMMIT` fails. No data is lost.
- **Cause:** `commit()` marks only its own promise as handled. The promise of `then()` adopts the rejection and has no handler.
- **Why it is open:** `commit()` cannot see whether that promise has a handler. If it resolved in transactions with a callback, code after `await trx.commit()` would acknowledge a lost transaction, as in client-75. No fix was tried.
- **Workaround:** Return the chain from the callback, or add a `catch()`.
- **Test:** `open/client-90-knex-chained-commit-crashes-application`.
