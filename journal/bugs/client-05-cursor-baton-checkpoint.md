# A large cursor in a transaction had a baton without a checkpoint (client-05, core-10)

- **Found by:** the independent check of the clients, and the independent check of the core.
- **Symptom:** After a restart, `ROLLBACK` got `STREAM_EXPIRED`.
- **Cause:** An early baton had a checkpoint only for a stateless read.
- **Fix:** It also has one if the program cannot end the transaction, assign a PRAGMA or create temporary state.
- **Tests:** `tests/regressions/streams/resumes-after-large-cursor-in-transaction.js`,
  `tests/regressions/streams/rollback-succeeds-after-large-cursor.js`.
- **Cost and limits:** None.
