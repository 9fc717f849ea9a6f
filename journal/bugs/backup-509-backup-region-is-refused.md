# `allowed_regions` refused a `backup_region` without nodes (backup-509)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** In the advised layout, no restricted database could have a backup.
- **Cause:** Each allowed region needed a node or a bucket.
- **Fix:** `backup_region` is accepted there, but not as `primary_region`.
- **Cost:** None.
- **Tests:** `collection.BackupSettings.AllowedRegionsMayNameABackupRegionWithoutNodes`.
