# A refused WebSocket request did not reach its stream (known-01, ops-08)

- **Found by:** the check of the project's own records, and the independent check of the operator's tools.
- **Symptom:** Statements behind a refused `BEGIN` autocommitted, and a transaction committed without a refused statement.
- **Cause:** Errors of tokens, stored SQL and hints were answered on arrival.
- **Fix:** The refusal is queued on the stream, and calls `Session::AbortTransaction()` in order. HTTP refusals call it too
  (`RefusedStatementLosesItsTransaction`).
- **Tests:** `tests/regressions/streams/websocket-refused-begin-starts-refusals.js`,
  `tests/regressions/auth/expired-token-aborts-transaction.slow.js`.
- **Cost and limits:** Such a stream needs a `ROLLBACK`.
