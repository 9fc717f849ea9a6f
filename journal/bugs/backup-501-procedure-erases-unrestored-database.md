# The procedure for a lost bucket erased a database that it had not restored (backup-501)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** Step 3 failed for one database, step 4 exited with 0, and step 5 erased that backup.
- **Cause:** jq 1.6 exits with 0 for empty input, and step 4 accepted any database of the new name. `DeleteBackup` checked nothing.
- **Fix:** The node erases the backup of a lost database only once a restore has replaced it (B9, [design](../backup-safety.md)), and step 4 is a dry run of that. "A lost region" compares the output of jq with `true`.
- **Cost:** A new object per such restore. A database that 0.4.0 has restored needs `--force`.
- **Tests:** `collection.BackupDeletion.*`, `backup/lost-bucket-procedure-survives-failed-steps`, `specs/backup_replacement.pml`.
