# `backup delete` erased a live database's backup during an outage (lead-502)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** It succeeded on a node that got no response from the database's bucket for 5 s.
- **Cause:** Every error of `FindManifest` counted as a lost bucket.
- **Fix:** An error permits nothing: the backup needs a recorded deletion, a replacement or `force` ([design](../backup-safety.md)).
- **Cost:** None.
- **Tests:** `collection.BackupDeletion.IsRefusedDuringAnOutageAlsoAfterATestRestore`. `Backup.RestartsIfItWasErasedWhileItsDatabaseWasUnreachable` relied on the bug, and now gives `force`.
