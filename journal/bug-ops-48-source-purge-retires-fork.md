# The purge of a source leaves a fork's rows in the log (ops-48, open)

- **Found by:** the independent check of the fixes of ops-42 to ops-45.
- **Symptom:** A fork's purge is interrupted, its name is reused, and its source is purged. Repeated purges of the fork get 404, and its rows remain in the log.
- **Cause:** `DiscardUnfinishedForks` calls `PurgeDeletedDatabase`, which deletes the hint and the record without G6.
- **Fix:** None was attempted.
- **Tests:** `tests/regressions/open/ops-48-*.js`.
