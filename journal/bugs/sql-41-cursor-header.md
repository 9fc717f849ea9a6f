# A cursor's token header was older than its rows (sql-41)

- **Found by:** the independent check of SQL and storage.
- **Symptom:** In a deferred transaction, a cursor of a large query, a write and a query showed a commit beyond its `Wakedb-Commit-Token`.
- **Cause:** The responder assumed that a transaction keeps its snapshot, but its first write can move it to the head.
- **Fix:** It withholds the response if a later step writes, as it does before a commit.
- **Tests:** `tests/regressions/freshness/cursor-header-covers-upgraded-rows.js`.
- **Cost and limits:** Such a cursor is limited to 256 MiB.
