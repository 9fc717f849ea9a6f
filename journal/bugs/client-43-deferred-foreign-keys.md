# defer_foreign_keys outlived a lost transaction (client-43)

- **Found by:** the independent check of the clients.
- **Symptom:** The stream's next transaction ignored `ON DELETE RESTRICT`.
- **Cause:** SQLite resets the PRAGMA at a `ROLLBACK`, but that of a lost transaction does not reach SQLite.
- **Fix:** Both paths that answer such a `ROLLBACK` call `ResetTransactionPragmas`.
- **Tests:** `tests/regressions/streams/lost-transaction-clears-defer-foreign-keys.slow.js`, `UnknownCommitKeepsThePragmasThatOutliveItsTransaction`.
- **Cost and limits:** None.
