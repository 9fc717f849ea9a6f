# A backup keeps the layers that the last commit before a sleep has dropped

- **Found by:** `Backup.RetentionEndsHistoryAndDeletedBackupsButNotThoseOfALostBucket`, when an unrelated change shifted its random numbers. It then also failed with seeds 3 and 4 of the first four.
- **Symptom:** After a `VACUUM` and a sleep, `backup_store` kept the previous layer for 20 minutes with a retention period of 20 s. The home bucket had deleted it.
- **Cause:** A bulk commit raises the floor only to its base's LSN, and the release raises it past the epoch without a new version. A backup that had copied that version before the release kept the lower floor until the next commit.
- **Fix:** The backup's collector takes the floor of the manifest that it has just read, if that has the same version.
- **Cost:** none. It makes no further request.
- **Test:** `Backup.CollectsTheLayersThatTheLastCommitBeforeASleepHasDropped`.
