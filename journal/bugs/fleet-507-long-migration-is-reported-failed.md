# A migration of over 5 minutes was reported as failed, and then committed (fleet-507)

- **Found by:** an independent check (a model).
- **Symptom:** A job on another node than the database's failed after 300 s, and its migration committed 20 s later.
- **Cause:** The peer call had the timeout that was sized for a deletion and a purge. The 2 minutes of retries also counted from the start of the first attempt, so a node failure after that was not retried.
- **Fix:** A migration's call has no deadline: the peer enforces the statement timeouts, and the connection detects its failure. The time for retries starts when the first attempt ends.
- **Cost and limits:** A migration holds its permit for as long as its statements run. A second failure, over 2 minutes after the first, is not retried.
- **Tests:** `MigrationJob.WaitsForALongMigrationOnAnotherNode` and `MigrationJob.RepeatsATransactionWhoseNodeHasFailed`.
