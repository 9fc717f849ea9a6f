# A purge got 404 although a removed region kept a copy (ops-111)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A database moved, and its old region's last node stopped within the grace period. After the deletion and the retention period, a purge got 404, and the old bucket kept the layers.
- **Cause:** No collector visits a bucket without nodes. A purge by name ignored the tombstone once its last storage id was retired.
- **Fix:** For a relocated database's tombstone, it follows the relocation records in every bucket, as a purge by id does.
- **Cost:** Up to three more GETs per purge by name.
- **Limits:** The copy stays until that purge. If the name was reused, the purge needs the id.
- **Test:** `restore/deleted-database-of-removed-region-is-collected.slow.js`.
