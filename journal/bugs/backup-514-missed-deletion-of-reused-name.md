# A backup missed the deletion of a reused name (backup-514)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** After a restart during an outage of `backup_store`, recovery restored the former tenant and erased the current one's backup.
- **Cause:** The deletion's request was only in memory, and the scan read only the name's current manifest.
- **Fix:** A backup that starts first updates the name's other backups. That misses a successor without a backup, so the scan also lists the deleted manifests. `list-lost` omits and reports a name with two backups, which 0.4.0 may have left.
- **Cost:** 16 LISTs per scan, and 16 at the start of a backup under a name with a revocation.
- **Tests:** `collection.BackupSelection.*Records*`, `backup/lost-bucket-procedure-restores-release-0.4.0`.
