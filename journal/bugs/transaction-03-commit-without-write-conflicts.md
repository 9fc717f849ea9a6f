# A transaction without a write can conflict (transaction-03, fixed)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** `SQLITE_BUSY_SNAPSHOT` if a statement follows `COMMIT` in its request. With `query_only`, that needs no other commit. It also occurs on an empty database, and at the first read after a `describe` whose result has changed.
- **Cause:** Each of these takes the write lock and repeats the transaction. On an empty database, `BEGIN IMMEDIATE` writes the first page.
- **Fix:** If the transaction has not written and the request starts with its end, an empty deferred transaction replaces the repetition. A request that only describes is not recorded.
- **Remaining:** A request with a query, `COMMIT` and another statement needs two snapshots, and still repeats the transaction.
- **Tests:** `ConcurrentTransaction.EndWithoutAWriteNeverConflicts`, `CommitThatFailsDoesNotSkipTheValidation` and `ChangedDescriptionIsNoConflict`.
