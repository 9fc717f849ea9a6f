# get_autocommit had two answers in an aborted transaction (known-25, client-24)

- **Found by:** the check of the project's own records, and the independent check of the clients.
- **Symptom:** Alone it answered true and let `BEGIN` end the transaction, so the serverless driver committed its second half.
- **Cause:** A special case for a program of one step.
- **Fix:** The case is removed. The answer is false until the client ends the transaction.
- **Tests:** `tests/regressions/streams/get-autocommit-keeps-transaction-aborted.js`,
  `tests/regressions/drivers/serverless-batch-fails-in-aborted-transaction.js`.
- **Cost and limits:** None.
