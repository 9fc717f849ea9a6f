# Every migration checked all foreign keys of the database (client-77, partly open)

- **Found by:** the independent check of the clients.
- **Symptom:** On a database of 3 GB, `wakedb shell --migration` with one `CREATE TABLE` blocked all writers for 60 s, and then failed.
- **Cause:** The shell ran `foreign_key_check` over the whole database, under the write lock and `read_statement_timeout`.
- **Fix:** It omits the check if the migration has only `CREATE`, `PRAGMA`, `SELECT`, and `ADD COLUMN` without both a reference and a value.
- **Tests:** `tests/regressions/{quick,slow}/client-77-*.js`.
- **Cost and limits:** Such a migration no longer reports earlier violations. Any other migration still checks everything, which
  `tests/regressions/open/client-77-*.js` shows. Checking only the affected tables must follow triggers and renames, and was not attempted.
