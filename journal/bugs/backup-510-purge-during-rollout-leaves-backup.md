# A purge during the rollout of `backup_store` left the backup (backup-510)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** The job succeeded on a node without that setting, and a new cluster restored the rows.
- **Cause:** Only the job erased a backup, and a permanent tombstone does not count as a deletion (B6).
- **Fix:** An update that finds no manifest looks for the purge's job, which is permanent, and erases the backup. The collector now also updates the records of deleted databases. The job can still succeed up to one collection pass earlier: keeping it pending would block every purge after `backup_store` is removed.
- **Cost:** About six GETs per pass for the backup of a deleted database.
- **Tests:** `backup/purge-during-rollout-erases-backup`.
