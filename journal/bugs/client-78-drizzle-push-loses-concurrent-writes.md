# drizzle-kit push with the dialect sqlite dropped concurrent writes (client-78)

- **Found by:** the independent check of the clients.
- **Symptom:** A push that rebuilt an unreferenced table exited with 0, and 7 of 244 acknowledged rows were missing.
- **Cause:** With that dialect, the tool sends `INSERT ... SELECT`, `DROP TABLE` and `RENAME` as separate autocommit requests. It means to send `BEGIN`, but tests its flag with `??`.
- **Fix:** `SelectDropMode` compares the table with its copy under the write lock, and refuses the `DROP TABLE` if they differ
  ([options](../schema-migrations.md#rebuilds-without-a-transaction)).
- **Tests:** `drivers/drizzle-push-keeps-concurrent-writes.js` and `RebuildGuardTest`.
- **Cost and limits:** Such a `DROP TABLE` sorts both tables. Queries between it and the `RENAME` fail with "no such table".
