# An unread HTTP cursor held the write lock after its ROLLBACK (client-46)

- **Found by:** the independent check of the clients.
- **Symptom:** After a `break` out of `iterate()` in `libsql`, `ROLLBACK` succeeded in 10 s, and other writers waited for 35 s.
- **Cause:** The node acknowledged the `ROLLBACK` without its stream, whose program was blocked in a socket write.
- **Fix:** That `ROLLBACK` stops the program. A transaction's cursor writes on a second fiber, so its program can stop while a write blocks.
  Without a `ROLLBACK`, the cursor of a transaction that may have written fails after `idle_transaction_timeout` without progress, as over WebSocket.
- **Tests:** `tests/regressions/drivers/libsql-unread-cursor-expires-without-rollback.slow.js`, `tests/regressions/drivers/libsql-unread-cursor-releases-write-lock.slow.js`, `RollbackBehindAnUnreadCursorReleasesTheWriteLock`, `UnreadCursorLosesOnlyAWriteTransaction`,
  `WriteTransactionSurvivesTheSlowTransferOfACursorRow`.
- **Cost and limits:** One fiber for each chunk of such a cursor. Socket buffers hide the progress of a slow reader for seconds, so its write transaction can fail during
  the cursor. At a steady rate it would also expire while the client reads the last buffers. A transaction that only reads keeps `http_io_timeout`.
