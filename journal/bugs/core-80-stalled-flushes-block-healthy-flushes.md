# Stalled flushes of a few databases stopped all flushes of a node (core-80)

- **Found by:** the independent check of the fix of [core-40](core-40-stalled-flushes-stop-all-queries.md), which caused it.
- **Symptom:** The store refused the layer PUTs of 10 of 182 databases. After a burst of writes, a node with 512 MiB stayed at 415 to 445 MiB, flushed almost nothing and refused large writes.
- **Cause:** Only a later flush could show that the store accepts writes. If the first flushes under memory pressure stalled, no later one was admitted.
- **Attempt:** Counting a later heartbeat of the node as such evidence. It failed 3 of 6 runs: the node passed 90% of `memory_limit`, where every stalled flush counts, and stayed at 464 MiB.
  It also failed the script of core-40 in every run, probably because it counted refused heartbeats too.
- **Rejected:** Admitting one more flush every few seconds. In an outage of the whole bucket each keeps its buffers, which is core-40 again.
  Reverting the fix of core-40. That bug stops all reads of a node, and an outage of a whole bucket is the likelier fault.
- **Fix:** A PUT that keeps failing returns its buffers, and its database retries in a pool of its own. See [one memory budget](../memory-budget.md).
- **Test:** `memory/stalled-flushes-block-no-healthy-flush.slow.js`.
