# A crashed creation stops the collection of a cancelled relocation (ops-91)

- **Found by:** the independent check of the second fixes of ops-53 and ops-70.
- **Symptom:** A database is deleted during its relocation, and a node crashes while it creates that name in the target bucket. The copied layers stay, and each pass logs "a tombstone has replaced the lost manifest".
- **Cause:** `CheckManifestWasNotLost` assumes that a catalog entry points to a relocation's target only after the commit (M4). A creator (N3) also points it to a tombstone that names no database.
- **What failed:** That check keeps the layers of a live database whose manifest is lost (ops-55). A fix that trusted a tombstone with a revocation time deleted a live database's layers (ops-121).
- **Fix:** The check is unchanged. The proof of the deletion is in the other bucket, so its collector starts a job over all buckets before it deletes the deleted manifest of a relocated database ([purge-jobs.md](../purge-jobs.md)).
- **Test:** `relocation/cancelled-copy-is-collected.slow.js`.
