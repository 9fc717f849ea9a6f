# A restore by name returned an earlier tenant's rows (lead-503)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** It did so if the later database had no backup and was deleted too.
- **Cause:** `CheckBackupSelection` took a missing live manifest for the absence of a successor.
- **Fix:** It compares the backup with the name's tombstone. Without one, as in a new cluster, a deleted database needs its id, because nothing shows whether it had a successor.
- **Cost:** Three GETs for a deleted name.
- **Tests:** `collection.BackupSelection.NameNeedsAnIdAfterALaterDatabaseWasDeletedOrPurged`.
