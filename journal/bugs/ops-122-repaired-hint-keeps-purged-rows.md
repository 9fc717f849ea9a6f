# A purge kept rows after a crashed fork and a repaired hint (ops-122)

- **Found by:** the independent check of the second fix of ops-55.
- **Symptom:** A fork crashed, its name was created in another bucket, and a query repaired the name's damaged hint. The purge of the source answered 200 and kept its layers.
- **Cause:** `DiscardUnfinishedForks` kept the pin for every replacement tombstone (G5), although only one in the entry's bucket can hide a live fork.
- **Fix:** It keeps the pin only if the catalog entry points to that bucket or is damaged (D4).
- **Cost:** Up to two GETs per such fork. In the entry's bucket, a crashed fork cannot be told from a live one whose manifest is lost, so its pages remain.
- **Tests:** `purge/erases-crashed-fork-behind-repaired-hint.js`, and `LostManifest.PurgeOfTheSourceKeepsTheFork` for the live fork.
