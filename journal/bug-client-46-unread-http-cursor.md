# An unread HTTP cursor held the write lock after its ROLLBACK (client-46)

- **Found by:** the independent check of the clients.
- **Symptom:** After a `break` out of `iterate()` in `libsql`, `ROLLBACK` succeeded in 10 s, and other writers waited for 35 s.
- **Cause:** The node acknowledged the `ROLLBACK` without its stream, whose program was blocked in a socket write.
- **Fix:** That `ROLLBACK` stops the program. A transaction's cursor writes on a second fiber, so its program can stop while a write blocks.
- **Tests:** `tests/regressions/slow/client-46-*.js`, `RollbackBehindAnUnreadCursorReleasesTheWriteLock`.
- **Cost and limits:** One fiber for each chunk of such a cursor. Without a `ROLLBACK` or a disconnection, `http_io_timeout` still limits it. A shorter timeout was
  rejected: socket buffers hide the progress of a slow reader for seconds.
