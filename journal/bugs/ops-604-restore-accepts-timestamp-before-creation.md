# A restore accepted a timestamp before the creation (ops-604)

- **Found by:** an independent check (a model). Release 0.4.0 has it.
- **Symptom:** A name was deleted and created again as a fork. A restore at a time before that got 201 with the template's content.
- **Cause:** The timestamp was validated only if it preceded the snapshot's commit, and a fork's first snapshot has the commit time of its source.
- **Fix:** Each restore compares it with the creation time. The retention period needs no check there: no snapshot has replaced those commits.
- **Cost:** None.
- **Tests:** `collection.BackupLog.RestoreRefusesATimestampBeforeTheCreationOfAFork`.
