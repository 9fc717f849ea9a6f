# A backup whose log exceeded the memory could not be restored (backup-504)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** With `active` and no lag, a restore of a log of 600 MB got 503 after 30 s.
- **Cause:** A restore held all records in memory, within one request timeout. The log grew because its snapshot waited behind four first copies.
- **Fix:** A restore [applies the log in batches](../backup-log.md), and stops reading at its timestamp. First copies have their own queue.
- **Cost:** Such a restored database has one layer per batch until its compaction. A small tail takes one more round of GETs.
- **Tests:** `collection.BackupLog.RestoreStoresALargeLogInBatches`, `backup/long-log-is-restored.manual.js`.
