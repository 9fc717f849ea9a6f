# The COMMIT of an aborted concurrent transaction succeeded (txn-508)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** A query exceeded the memory limit before any write, and SQLite rolled the transaction back. Its `COMMIT` then succeeded, instead of failing with `SQLITE_ABORT`.
- **Cause:** The upgrade replaced a transaction without a write by an empty one, which was not aborted.
- **Fix:** `ConcurrentTransaction` keeps the abort's cause, and the upgrade enters that state without repeating anything. Repeating the log would run the oversized query under the write lock, and could report a conflict instead.
- **Cost:** A field of level 5 in the log that a replica transfers.
- **Tests:** `database.TransactionEnd.CommitOfAnAbortedConcurrentTransactionFails`.
