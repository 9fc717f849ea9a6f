# A restore silently omitted the commits after a lost segment (lead-504)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** After the deletion of one segment, a restore got 201 with 1 of 5 rows. A purge of another database deleted a damaged segment, with the same result. Damage to a segment of another database failed a restore. A damaged layer was copied into the backup, where it replaced a good state.
- **Cause:** Nothing recorded what a backup log had stored, so a loss looked like its end. Purges and collection deleted a segment whose header they could not read. Layers were copied as bytes.
- **Fix:** Each segment is followed by a [receipt](../backup-log.md), before any status has its commits. A damaged segment is erased only if it may have erased rows, and by a marker that stays damaged. The checksums of a layer are verified before its copy, and the backup log continues from the last good snapshot.
- **Cost:** A second PUT per segment, and its round trip in the lag. A database with a damaged layer gets no first snapshot.
- **Tests:** `collection.BackupLog`: `RestoreFailsAfterTheLossOfAnyReportedSegment`, `LaterReceiptShowsTheLossOfASegmentAndItsReceipt`, `StatusOmitsACommitUntilItsReceiptIsStored`, `DamageToAnotherDatabasesSegmentFailsNoRestore`, `PurgeAndCollectionKeepTheEvidenceOfDamage` and `DamagedLayerIsNotCopied`; `backup/lost-segment-fails-restore.js`; `specs/backup_ranges.pml`.
