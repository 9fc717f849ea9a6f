# A status stayed `active` after its backup was turned off and on (backup-513)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** A restore got 404 while the status showed `active` and no lag.
- **Cause:** The status trusted the owner, which reads the record only for its commits and snapshots.
- **Fix:** The status reads the record, and ignores the owner's LSN if the record has no snapshot or another storage id. A refresh at each new epoch would miss an erasure by `backup delete`, which changes no manifest.
- **Cost:** One GET per status of an awake database, and a field of level 5 in the owner's answer. During an outage of `backup_store` a status takes up to 2 s, and shows the owner's view.
- **Tests:** `collection.BackupStatus.FollowsARestartOfTheBackupByAnotherNode`.
