# Recovery restored and erased another cluster's backups (backup-502)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** With a shared `backup_store`, or after a rehearsal, two restores raced for each name, and step 5 erased both backups.
- **Cause:** A record named no cluster.
- **Fix:** It has the cluster's id and store ([design](../backup-safety.md)). `list-lost` selects one cluster or asks, a deletion must name another cluster, and a restore by name no longer prefers another cluster's live backup.
- **Cost:** A field of level 5, which a cluster of 0.4.0 cannot read.
- **Tests:** `collection.BackupCluster.*`, `backup/lost-bucket-procedure-separates-clusters`, `backup/lost-bucket-procedure-restores-release-0.4.0`.
