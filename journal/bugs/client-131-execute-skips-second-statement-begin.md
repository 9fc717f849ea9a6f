# A failed execute of `SELECT 1; BEGIN` started no refusals (client-131)

- **Found by:** the independent check of the stream fixes. It is a remainder of sql-124.
- **Symptom:** The request failed with `SQL_MANY_STATEMENTS`, and a pipelined `DELETE` autocommitted despite its `ROLLBACK`.
- **Cause:** Both transports looked for a failed `BEGIN` only in the first statement of an `execute`.
- **Fix:** The refusals also start if its later statements would have left a transaction open. A `COMMIT` among them ends no earlier transaction.
- **Cost:** A scan of each `execute` that fails or contains a semicolon.
- **Tests:** `streams/begin-as-second-statement-starts-refusals.js` and `TransactionScannerTest.ALaterStatementOfAnExecuteCanOnlyBeginATransaction`.
