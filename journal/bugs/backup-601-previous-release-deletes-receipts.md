# A node of release 0.4.0 deleted the receipts of the backup log (backup-601)

- **Found by:** an independent check (a model). Only unreleased code has receipts.
- **Symptom:** A node of 0.4.0 collected a newer node's backup log, in a rolling upgrade or from another cluster. After the loss of one segment, a restore got 201 with 0 of 2 reported rows.
- **Cause:** A receipt had the next slot's key and an empty directory, so 0.4.0 took it for a segment that no backup needs. That undid the fix of lead-504.
- **Fix:** The key of a receipt is its segment's with the suffix `-receipt`. 0.4.0 ignores a key that is no number. A directory in the receipt would also have kept it, but 0.4.0 would read those entries as chunks.
- **Cost:** After a rollback, the last receipts stay until a newer node collects them. They have no rows.
- **Tests:** `tests/regressions/backup/previous-release-keeps-receipts.slow.js`.
