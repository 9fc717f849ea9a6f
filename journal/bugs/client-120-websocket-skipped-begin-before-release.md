# Over WebSocket, a skipped BEGIN before an inner RELEASE started no refusals (client-120)

- **Found by:** the independent check of the stream fixes. It is a remainder of sql-124.
- **Symptom:** After the sequence `SELECT missing; BEGIN; SAVEPOINT b; RELEASE b`, a pipelined `INSERT` autocommitted despite its `ROLLBACK`.
- **Cause:** Two functions decided whether statements leave a transaction open. In the one for WebSocket, every `RELEASE` ended the transaction.
- **Fix:** Both use `TransactionScanner`, which keeps a stack of savepoint names.
- **Cost:** The stack has 256 levels. A WebSocket request that nests that many savepoints and commits with `RELEASE` needed a `ROLLBACK` afterwards, until the fix of client-133.
- **Tests:** `streams/skipped-begin-before-release-starts-refusals.js` and `TransactionScannerTest`.
