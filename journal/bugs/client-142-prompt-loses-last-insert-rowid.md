# The prompt lost `last_insert_rowid()` after a failed request (client-142)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A statement that was repeated after a node's restart stored 0 for `last_insert_rowid()`.
- **Cause:** `SqlSession::SendPipeline` drops its baton after any failure, and a new stream's counters are 0.
- **Fix:** `SessionCounters` refuses a statement that calls `last_insert_rowid()`, `changes()` or `total_changes()` while that value is lost. A value that no statement can have set is not lost.
  Resuming from the old baton was rejected: if the failed request was an `INSERT` that ran, the baton has the rowid of the one before it.
- **Tests:** `shell/prompt-refuses-lost-counters.js` and `SessionCountersTest`.
- **Cost and limits:** It reads the statement's text, so it misses a call inside a view, trigger or default.
