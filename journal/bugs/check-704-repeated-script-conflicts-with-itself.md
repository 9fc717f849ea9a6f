# A repeated script reported a conflict with its own row (check-704)

- **Found by:** an independent check (a model) of the fix of `client-50`.
- **Symptom:** `BEGIN; INSERT; COMMIT` committed, and its node stopped. A proxy's copy got `SQLITE_CONSTRAINT`, which reports a definite failure.
- **Cause:** The key of a request that had committed nothing was checked only outside a transaction. The failed `INSERT` left one open.
- **Fix:** The check is unconditional. Its `OUTCOME_UNKNOWN` rolls the transaction back.
- **Cost:** Each write request of an interactive transaction scans the keys that are newer than its baton's token.
- **Tests:** `RepeatedRequest.ScriptDoesNotReportAConflictWithItsOwnCommit`, `streams/repeated-script-reports-no-conflict-with-itself.js`.
