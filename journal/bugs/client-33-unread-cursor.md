# An unfinished iterate() blocked its libsql connection (client-33)

- **Found by:** the independent check of the clients.
- **Symptom:** After a `break` in a loop over 20 MB of rows, each statement waited 10 s and got 503.
- **Cause:** The driver keeps the response open, and a stream's next request waited for its cursor.
- **Fix:** If the baton has a checkpoint without a transaction, the stream continues from it, and the cursor ends on its own. The new entry takes the stream's number.
  Opening an unrelated stream was rejected: the old entry would stay for a minute after each `get()`, and accept the baton again.
- **Tests:** `tests/regressions/drivers/libsql-continues-after-unfinished-iterator.js`, `HttpStreamLifetimeTest.StatelessStreamContinuesBesideItsUnreadCursor`.
- **Cost and limits:** Inside a transaction, or with stored SQL or temporary objects, the cursor has the stream's connection, so a request still waits for it.
