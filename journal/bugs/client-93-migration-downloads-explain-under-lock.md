# A migration downloaded EXPLAIN rows under the write lock (client-93)

- **Found by:** the independent check of the clients. It is a regression of the fix of client-83.
- **Symptom:** With 1,000 foreign keys and a link of 4 Mbit/s, a small migration transferred 2.6 MB and failed with `STREAM_EXPIRED`.
- **Cause:** `CommitMigration()` received all rows of `EXPLAIN PRAGMA foreign_key_check`, although it needs only the error.
- **Fix:** It sends `want_rows: false`.
- **Cost:** None. The node still compiles the check under the lock.
- **Test:** `shell/migration-downloads-no-bytecode-under-lock.js`.
