# A refused COMMIT ended the refusals behind a failed BEGIN (sql-131)

- **Found by:** the independent check of the fix of sql-121.
- **Symptom:** After a failed `BEGIN` and a `COMMIT` that got `SQL_MANY_STATEMENTS`, the request's next `INSERT` autocommitted.
- **Cause:** The text of the first statement ended the refusals, before the step was validated. A `COMMIT` with arguments had the same effect, and both also ended an aborted transaction.
- **Fix:** The refusals end only once the statement has compiled and its arguments are bound. An aborted transaction makes the same two checks.
- **Cost:** None.
- **Tests:** `streams/rejected-commit-keeps-refusals.js` and `AbortedTransactionTest.ACommitThatCannotRunEndsNoRefusals`.
