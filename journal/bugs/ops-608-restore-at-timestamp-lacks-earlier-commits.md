# A restore at a timestamp lacked commits that preceded it (ops-608)

- **Found by:** an independent check (a model). Release 0.4.0 has it.
- **Symptom:** While the layer of a large transaction was being copied, a restore at a later timestamp got 201 with 0 of 20,001 rows. Any other lag of the backup had the same effect.
- **Cause:** The end of the backup was taken for the last commit before the timestamp.
- **Fix:** Unless the backup has a commit after the timestamp, the restore flushes the original, as a fork does, and reads the time of the first missing commit from its history. If that precedes the timestamp, it waits up to 30 s and then gets 503. A deleted original's manifest serves too. For a lost one, only a gap in the backup log is evidence, and gets 503 at once. Comparing only LSNs with the owner's would need no flush, but would refuse the typical restore: that to just before a large mistaken transaction.
- **Cost:** Such a restore flushes a live original, and gets 503 while its bucket answers but the flush is impossible. A restore without a timestamp is unchanged.
- **Tests:** `collection.BackupTimestamp`: `FailsWhileTheBackupLacksAnEarlierCommit`, `WaitsForTheCommitsOfTheLastInterval`.
