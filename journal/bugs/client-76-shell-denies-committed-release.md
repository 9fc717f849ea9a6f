# The prompt reported a rollback after a RELEASE had committed (client-76)

- **Found by:** the independent check of the clients.
- **Symptom:** After the response to an outermost `RELEASE` was lost, later statements got "the transaction was rolled back".
- **Cause:** The shell assumed a rollback whenever a failed statement other than a plain `COMMIT` or `ROLLBACK` ended a transaction.
- **Fix:** If a statement that can commit has an unknown outcome, those errors say that the transaction may have committed. Statements still need a `ROLLBACK` first.
- **Tests:** `tests/regressions/shell/reports-unknown-outcome-of-release.js`.
- **Cost and limits:** The same message follows an inner `RELEASE`, which cannot commit.
