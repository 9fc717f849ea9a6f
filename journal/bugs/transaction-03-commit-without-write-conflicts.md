# A transaction without a write can conflict (transaction-03, open)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** `SQLITE_BUSY_SNAPSHOT` if a statement follows `COMMIT` in its request. With `query_only`, that needs no other commit. It also occurs on an empty database, and at the first read after a `describe` whose result has changed.
- **Cause:** Each of these takes the write lock and repeats the transaction. On an empty database, `BEGIN IMMEDIATE` writes the first page.
- **Tests:** `open/transaction-03-*`.
