# A slow link to a replica exhausts the memory of the primary's node (core-70)

- **Found by:** the independent check of the core.
- **Symptom:** With 40 written databases and a link of 1 MB/s, a node of 512 MiB reached 486 MiB. It refused 582 of 4,000 writes, and reads of a database without a replica.
- **Cause:** Each subscription kept up to 16 MiB of unsent records after their flush, at any memory usage.
- **Fix:** Above 70% resident, that limit is 128 KiB. A replica that is further behind skips to the base, as it did beyond 16 MiB. F3 is unchanged: probe replies list it until it has caught up.
- **Results:** The node ends at 330 to 343 MiB and refuses nothing.
- **Cost:** A skip drops the replica's cached pages. A backlog is freed only at its subscription's next turn to send.
- **Tests:** `memory/slow-replication-link-fits-limit.slow.js` and `TailMemory.LaggingReplicaSkipsFlushedRecordsOnlyUnderPressure`.
