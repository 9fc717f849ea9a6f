# The loss of a region and its bucket stopped a part of the collection in `backup_store` (backup-603)

- **Found by:** an independent check (a model). Release 0.4.0 has the same assignment.
- **Symptom:** 8 and 15 of 16 expired backups remained in two runs. The commits of erased backups stay in the same way.
- **Cause:** All active nodes share the partitions of `backup_store`. Without their bucket, no heartbeat shows that the region's nodes have stopped, so they kept their share.
- **Fix:** Each pass first lists the heartbeats of the other buckets, and gives the nodes of a failed one no share. Two collectors of one partition are safe. The first attempt used `Membership::IsUnreachable()`. It changed nothing on real processes, because a node does not probe every node of another region.
- **Cost:** One LIST per other bucket, node and pass.
- **Tests:** `collection.BackupCollection.ContinuesAfterTheLossOfARegionAndItsBucket`.
