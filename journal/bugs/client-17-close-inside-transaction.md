# A prepared libsql statement split its transaction (client-17)

- **Found by:** the independent check of the clients.
- **Symptom:** The first `UPDATE` was acknowledged and rolled back, and the second autocommitted.
- **Cause:** The driver decides at `prepare()` to append `close`.
- **Fix:** `[batch, get_autocommit, close]` is refused if it would close an open transaction. Ignoring `close` would not help, because the
  driver drops its baton.
- **Tests:** `tests/regressions/drivers/libsql-prepared-statement-keeps-transaction-atomic.js`.
- **Cost and limits:** The statement must be prepared inside the transaction.
