# A retry on the same stream takes the write lock (transaction-02, open)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** A `BEGIN CONCURRENT` directly after a conflict of `COMMIT` starts a locking transaction. No answer is wrong.
- **Cause:** The stream keeps its connection so that a `ROLLBACK` can succeed, and only a stream without a connection opens a concurrent transaction.
- **Possible fix:** Release a connection that has no other state when the next program begins a transaction.
- **Tests:** `open/transaction-02-*`.
