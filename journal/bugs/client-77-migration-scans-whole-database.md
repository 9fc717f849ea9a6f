# Every migration checked all foreign keys of the database (client-77)

- **Found by:** the independent check of the clients.
- **Symptom:** On a database of 3 GB, `wakedb shell --migration` with one `CREATE TABLE` blocked all writers for 60 s, and then failed.
- **Cause:** The shell ran `foreign_key_check` over the whole database, under the write lock and `read_statement_timeout`.
- **Fix:** The first fix omitted the check if a migration only created objects. It now reads [only the tables that the migration can affect](../shell-batches.md), within `write_statement_timeout`.
- **Tests:** `tests/cli/{migration_writes_test.cc,shell_script.test.js}`, `tests/regressions/shell/migration-finds-foreign-key-violations.js`.
- **Cost and limits:** A migration no longer reports earlier violations in other tables.
