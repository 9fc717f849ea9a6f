# The documented Knex client ended the application at a failed COMMIT (client-80)

- **Found by:** the independent check of the clients. It is a regression of the fix of client-75.
- **Symptom:** If a transaction's callback did not await `commit()` and the `COMMIT` failed, Node exited with an unhandled rejection.
- **Cause:** Knex's own `commit()` never rejects, so such callers handle only the error of `knex.transaction()`.
- **Fix:** `commit()` of `@wakedb/knex` marks its promise as handled. It still rejects for a caller that awaits it.
- **Cost:** Without a callback, a `commit()` whose result is ignored reports nothing, as in Knex.
- **Test:** `drivers/knex-failed-commit-is-handled.js`.
