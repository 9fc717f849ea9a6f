# The prompt lost `last_insert_rowid()` after a failed request (client-142)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A statement that was repeated after a node's restart stored 0 for `last_insert_rowid()`.
- **Cause:** `SqlSession::SendPipeline` drops its baton after any failure, and a new stream's counters are 0.
- **Fix:** `SessionCounters` refuses a statement that calls `last_insert_rowid()`, `changes()` or `total_changes()` while that value is lost. A value that no statement can have set is not lost.
  Resuming from the old baton was rejected: if the failed request was an `INSERT` that ran, the baton has the rowid of the one before it.
- **Tests:** `shell/prompt-refuses-lost-counters.js` and `SessionCountersTest`.
- **Second fix:** The first read only the statement's text, and missed a call inside a view, trigger or default: the extended script stored four wrong rows. While a value is lost, the session now runs `EXPLAIN` first,
  and looks for the function in the bytecode, which includes those. A search of the schema's text was rejected, because it would refuse every statement of such a database.
- **Cost and limits:** After a failed request that followed a write, each statement at the prompt takes one more request. An `AFTER INSERT` trigger that calls `last_insert_rowid()` is refused too, although its own statement sets the value.
  In a deferred transaction, the `EXPLAIN` starts the snapshot one round trip before the first write.
