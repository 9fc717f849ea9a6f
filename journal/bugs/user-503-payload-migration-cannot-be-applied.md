# Payload's migrations could not rebuild a referenced table (user-503)

- **Found by:** an independent check (a model).
- **Symptom:** `DROP TABLE posts` was refused, and each retry failed because `__new_posts` remained. `drizzle-kit push` with the dialect `sqlite` was refused likewise (half of known-39).
- **Cause:** Both send `PRAGMA foreign_keys=OFF` on its own stream, or inside their transaction. The drop then had foreign keys on, and the guard against its cascade refused it.
- **Fix:** `SelectDropMode` recognizes the rebuild: if `__new_NAME` has the same rows and every referenced column, the drop runs with foreign keys off, as on a local file. A URL option `foreign-keys-off/` was rejected: every user would first meet the failure, and would then also turn off the keys of the application that shares the URL.
- **Cost and limits:** Such a drop sorts both tables. Until the rename, the child rows had no parent table (migration-602). A copy whose rows differ is still refused, and must be dropped before a retry.
- **Tests:** `drivers/payload-migration-rebuilds-referenced-table.js`, `RebuildGuardTest.DropsAParentWithoutActionsOnlyIfItsCopyHasEveryKey` and `tests/e2e/migrations.test.js`.
