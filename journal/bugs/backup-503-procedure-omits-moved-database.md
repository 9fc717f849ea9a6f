# The procedure for a lost bucket omitted moved databases (backup-503)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** A database whose data had not followed its move was not in `lost.txt`.
- **Cause:** The listing was filtered by `primary_region`.
- **Fix:** `list-lost` follows the catalog to the buckets of each manifest, relocation and log ([design](../backup-safety.md)). The listing also has `data_region`.
- **Cost:** Two or three requests per listed database.
- **Tests:** `collection.BackupProbe.*`, `backup/lost-bucket-procedure-survives-failed-steps`.
