# Rows that were vacuumed before a fork outlive the source's purge (ops-110)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A table is dropped, and the database is vacuumed, forked and purged. Objects in the store still hold the table's rows.
- **Cause:** The fork pins whole layers, with their superseded pages and log records, and copies wake packs from the source's last sleep.
- **Fix:** The purge's job has each fork compact its inherited layers, deletes the copied packs, and stays pending until the pins are released (P6, [purge-jobs.md](../purge-jobs.md)).
- **Limit:** A fork that was relocated before the purge has byte-for-byte copies of those layers and no pin, so the job does not find it.
- **Tests:** `purge/erases-rows-vacuumed-before-fork.slow.js`, `PurgeJob.ForksCopyTheirPagesAndKeepTheirHistory`.
