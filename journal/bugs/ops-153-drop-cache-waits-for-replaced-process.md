# Dropping caches waited for a crashed process (ops-153)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** `db sleep --drop-cache` got 504 after 30 s, although every node was ready again.
- **Cause:** `OwnerControl::DropCaches` listed the nodes once, and retried a replaced incarnation until its deadline.
- **Fix:** Each attempt looks the node up again. It goes to the new process, or is skipped if the node is no longer active.
- **Test:** `tests/regressions/failover/drop-cache-follows-restarted-node.slow.js`.
