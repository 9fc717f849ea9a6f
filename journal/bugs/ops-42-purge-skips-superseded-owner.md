# The purge of a damaged manifest did not fence a superseded owner

**Found by.** The independent check of the fixes to the operator's tools.

**Symptom.** An owner was paused, and a new process took its node id. The manifest was damaged, and the database was purged and created again. The old process resumed, returned a purged row, and acknowledged a write that no live database had.

**Cause.** C6 covered only the current process of each node id. The successor's heartbeat had replaced the predecessor's stream ids.

**Fix.** The purge also lists the trim marks, which are never deleted, and closes each stream that no heartbeat of the processes in its node list names.
Closing the predecessor's streams at startup was rejected: a second restart loses their ids, and the node list also omits a node that is long down.

**Tests.** The script `ops-42`, also with `RESTART_COUNT=2`, and `NO_C6_UNLISTED_STREAMS` in `specs/damaged_manifest.pml`.

**Cost and limits.** Such a purge closes every former stream of the cluster, 256 at a time. Each takes one lease wait, and 64 permanent seals the first time. With `stream_per_database`, they can be too many for the request's timeout.
Any damaged trim mark fails it with `CORRUPT`, because that stream cannot be closed. It gets 503 while a stream's writer is neither listed nor known to be down.

**A second case.** Found by reading, during the fix of ops-46. With `stream_per_database`, the purge closed only the stream that a down node's heartbeat lists, and then skipped the rest of its group as named.
The resumed owner acknowledged a write to the purged database in 3 of 3 runs. Now only the heartbeat of a process that has answered exempts a stream, also for G6.
The tests are the script `ops-42-purge-skips-stream-per-database` and `Purge.ClosesTheStreamPerDatabaseOfThePausedOwnerOfADamagedManifest`.
