# No purge erases a reverted move's copy in a bucket without nodes (ops-141)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A move is reverted during the copying, and the target region's last node stops. After the deletion and the retention period, purges by name and by id get 404, and the target bucket keeps the layer. A purge within the retention period erases it.
- **Cause, by reading:** The target's storage id has the phase `kCreating`, which `MayBeDeletedUnderName` rejects. A purge by name also skips the tombstone, whose storage id equals its database id.
- **Fix:** A purge selects a database, once that is proved deleted (P1), if any of its storage ids is not retired, whatever its phase. At the end of the retention period, a job erases the copy without a request.
- **Tests:** `purge/erases-copy-of-reverted-move.slow.js`, `PurgeJob.ExpiryOfARelocatedDatabaseErasesABucketWithoutNodesAndCopiesNoFork`.
