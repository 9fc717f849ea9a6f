# One damaged database failed the purges of others

**Found by.** The independent check of the operator's tools.

**Symptom.** The purge of a healthy database got 500 with the key of another tenant's layer, and erased nothing.

**Cause.** To trim the shared log, a purge flushed every database of the node.

**Fix.** It [overwrites its own records in place](known-32-purge-leaves-log-segments.md), and flushes nothing.

**Tests.** The script `ops-25`, and `Purge.NeedsNoFlushOfANeighborAndNoLaterSlotCopiesTheRecords`.

**Cost and limits.** An unreachable node of the same bucket that still writes heartbeats fails a purge with 504, because it may be uploading.
