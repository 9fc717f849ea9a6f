# A status loaded the whole backup log (backup-508)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** Ten status requests a second took a node to 90% of its memory, so queries got 429 and the backup had a gap.
- **Cause:** If the owner's progress was behind the manifest's snapshot, the status decoded every record to find the last LSN.
- **Fix:** The owner says whether it has captured every commit, and then the status reads no segment. Otherwise it reads only the directories in the ranges after the owner's LSN.
- **Cost:** A field of level 5 in the owner's answer.
- **Tests:** `collection.BackupLog.StatusReadsNoLogIfTheOwnerHasCapturedEveryCommit`, `backup/status-loads-no-log.manual.js`.
