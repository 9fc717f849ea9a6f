# `libsql` hides a conflict of COMMIT (transaction-06, fixed)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** `transaction()` throws "cannot rollback - no transaction is active", so the application cannot tell that it should retry. Nothing is committed.
- **Cause:** The driver sends `ROLLBACK` after the failed `COMMIT`, and throws the error of that. It probably uses a new stream, because one stream accepts this `ROLLBACK`.
- **Fix:** A `ROLLBACK` that starts a stream of `libsql` succeeds, also if the request closes that stream. The driver had closed the previous stream with its `COMMIT`.
- **Cost:** That driver gets no error for a `ROLLBACK` outside a transaction.
- **Tests:** `transactions/libsql-reports-conflict.js`.
