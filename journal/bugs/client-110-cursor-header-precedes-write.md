# A cursor's token header preceded a write at the end of its first chunk (client-110)

- **Found by:** the independent check of the clients. It is the remainder of [sql-41](sql-41-cursor-header.md).
- **Symptom:** In a deferred transaction, a cursor of a query with just under 64 KiB of results and a write returned rows from beyond its `Wakedb-Commit-Token`.
- **Cause:** The responder assumed that the first chunk's last step had run. A chunk can end with a step's begin event, before that write moves the transaction to the head.
- **Fix:** The step counts as started only once it has returned its columns.
- **Cost:** None.
- **Test:** `freshness/cursor-header-covers-write-at-chunk-boundary.js`.
