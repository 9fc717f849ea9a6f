# A `backup delete` that got 503 had erased the backup (ops-607)

- **Found by:** an independent check (a model). Release 0.4.0 has it.
- **Symptom:** `backup_store` failed after the first PUT. The request got 503, a restore then 404, and a repeated deletion 404 with a layer left.
- **Cause:** The errors after the record's mark kept their retryable code, and a deletion found only active records.
- **Fix:** Every error from the mark on is an unknown outcome (504). A repeated request finishes a record that has `erased_storage_ids`, with all checks but that for a replacement. The mark applies only to the storage id that was checked, so it cannot erase a backup that has restarted meanwhile.
- **Cost:** None.
- **Tests:** `collection.BackupDeletion.HasAnUnknownOutcomeAfterItsMarkAndIsFinishedByARepetition`.
