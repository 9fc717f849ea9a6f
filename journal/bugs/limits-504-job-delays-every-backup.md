# A migrate job delayed the backup of every database (limits-504)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** The lag grew for as long as the job ran, and a restore 6 s after a commit lacked it.
- **Cause:** A database's first commit waited for its entry in the record, in one FIFO queue of 64 tasks with all copies.
- **Fix:** Entries have [their own queue](../backup-log.md), and are requested half an interval before the segment. Copies on which a restore depends precede the others.
- **Cost:** Up to 1,024 such tasks and 128 small copies run at once. Primaries are polled twice per interval.
- **Tests:** `collection.BackupLog`: `CommitsWaitForNoCopyOfOtherDatabases` and `FirstSnapshotPrecedesCopiesThatOnlyShortenALog`; `backup/migration-job-delays-no-backup.manual.js`.
