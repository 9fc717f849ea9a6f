# An unread cursor kept the write lock after a refused statement (client-61)

- **Found by:** the independent check of the client fixes.
- **Symptom:** Other writers waited for 25 s after an acknowledged `ROLLBACK`.
- **Cause:** The refused statement got a baton that no longer named the stream, so the fix of [client-46](client-46-unread-http-cursor.md) did not apply to the `ROLLBACK`.
- **Fix:** The cursor stops whenever its node issues such a baton for its transaction.
- **Tests:** `tests/regressions/drivers/libsql-rollback-closes-unread-cursor.slow.js`.
- **Cost and limits:** None: nothing can commit that transaction.
