# A restore read every segment of its node (backup-507)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** While another database's first copy retained hours of segments, the restore of 8 KiB got 503 after 30 s. A purge had the same walk and deadline.
- **Cause:** The record named a log, but no slots.
- **Fix:** It has [ranges of slots](../backup-log.md). The requests of a restore have their own timeouts, and a purge stores its progress.
- **Cost:** Fields of level 5. One PUT of the record per written database and 112 segments, and one when a retained claim is written again.
- **Tests:** `collection.BackupLog`: `RequestsOfARestoreOrPurgeDoNotGrowWithOtherDatabasesWrites`, `RestoreAndPurgeOfALongLogOutlastTheRequestTimeout` and `EntryOfFormatLevel4KeepsItsCommitsAtLevel5`; `specs/backup_ranges.pml`.
- **Related:** Collection once logged "history object is missing", which was not reproduced. By reading, an erasure or another collector can delete that history after the record was read, so `CollectActiveBackup` now reads the record again before it reports damage.
