# A restore from a backup at a timestamp fails while the original's bucket refuses writes (last-601)

- **Found by:** an independent tester (a model) of the fix of `ops-608`. Release 0.4.0 does not have it.
- **Symptom:** 503 after 30 s, although the backup is complete. A restore without a timestamp works.
- **Cause:** To prove that the backup has every earlier commit, the restore flushes an original that it can read.
- **Open.** The fix of `ops-608` stays, because that bug was a silently incomplete restore. Not tried: comparing the backup with the owner's last LSN, which needs no PUT.
- **Tests:** `open/last-601`.
