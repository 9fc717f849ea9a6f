# A crashed restore kept its source's purge pending for 24 hours (backup-16)

- **Found by:** the [second independent check](../second-check-of-0.4.0.md). Release 0.4.0 has it.
- **Cause:** The restore's pin in `backup_store` stays until its creation ends, and only `creation_timeout`, which is sized for imports, cancelled that.
- **Fix:** The scan of restore records cancels a restore a minute after its own timeout. With the defaults, that ends within the purge's grace period.
- **Rejected:** The purge could cancel it at once, but a pin names neither the restore's bucket nor its cluster.
- **Tests:** `collection.Backup.CrashedRestoreDelaysAPurgeOnlyForItsOwnTimeout`.
