# No purge erases a reverted move's copy in a bucket without nodes (ops-141, open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A move is reverted during the copying, and the target region's last node stops. After the deletion and the retention period, purges by name and by id get 404, and the target bucket keeps the layer. A purge within the retention period erases it.
- **Cause, by reading:** The target's storage id has the phase `kCreating`, which `MayBeDeletedUnderName` rejects. A purge by name also skips the tombstone, whose storage id equals its database id.
- **Why it is open:** A fix selects storage ids in the phase `kCreating` for erasure, where a mistake would delete the layers of a running creation or move. No fix was tried, and `docs/operations.md` states the limit.
- **Test:** `open/ops-141`, which is expected to fail.
