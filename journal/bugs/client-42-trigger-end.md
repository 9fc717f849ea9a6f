# The END of a trigger counted as a COMMIT (client-42)

- **Found by:** the independent check of the clients.
- **Symptom:** After a failover during a script with `CREATE TRIGGER`, the next statement of a serverless transaction autocommitted.
- **Cause:** `SkipStatement` split a trigger at the semicolons of its body, so every analysis of a script saw those statements and an `END`.
- **Fix:** It skips to the `END` that follows a semicolon.
- **Tests:** `tests/regressions/streams/trigger-end-is-no-commit.js`, `SkipStatementTest`.
- **Cost and limits:** None.
