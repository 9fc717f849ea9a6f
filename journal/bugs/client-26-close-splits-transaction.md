# A RELEASE that libsql prepared before BEGIN split its transaction (client-26)

- **Found by:** the independent check of the fix of client-17.
- **Symptom:** A transfer committed only its credit, and the balances were 100 and 50.
- **Cause:** The fix of client-17 judged from the SQL text whether the driver's `close` would end a transaction. The text does not show whether a
  `RELEASE` is the outermost, or whether a statement fails. Four more cases had that cause: `ROLLBACK TRANSACTION TO`, a failed `RELEASE`, a `COMMIT` that
  fails on a deferred foreign key, and a `SAVEPOINT` later in an `exec()`, whose steps are conditional.
- **Fix:** The check follows the execution, and reads the result of the pipeline's own `get_autocommit` (`HttpResponder::CheckCloseRequest`). The `close`
  then fails, which makes the driver keep the response's baton, and the stream requires a `ROLLBACK`. The driver shows only that error, so it repeats the batch's.
  Refusing every `RELEASE` in such a pipeline was rejected: the outermost one is a valid commit.
- **Tests:** `tests/regressions/drivers/libsql-close-keeps-transaction-atomic.js`, `tests/regressions/drivers/libsql-prepared-release-keeps-transaction-atomic.js`.
- **Cost and limits:** Such a statement still fails, because the driver drops its baton after any success. A batch that begins its own transaction and
  fails closes its stream as before: an application that calls `exec("BEGIN; ...; COMMIT")` sends no `ROLLBACK`.
