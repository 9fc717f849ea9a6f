# A retry on the same stream takes the write lock (transaction-02, fixed)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** A `BEGIN CONCURRENT` directly after a conflict of `COMMIT` starts a locking transaction. No answer is wrong.
- **Cause:** The stream keeps its connection so that a `ROLLBACK` can succeed, and only a stream without a connection opens a concurrent transaction.
- **Fix:** A program that begins a transaction first ends that state, and releases the connection unless it has temporary objects.
- **Tests:** `ConcurrentTransaction.RetryOnTheSameStreamTakesNoLock`.
