# `drizzle-kit push` dropped the names of applied migrations (user-502)

- **Found by:** an independent check (a model).
- **Symptom:** After a push with an unchanged schema, a repeated job multiplied a balance by 100 again.
- **Cause:** `wakedb_migrations` was an ordinary table, and the tool drops those that its schema lacks.
- **Fix:** `MigrationHistory` keeps the names in `libsql_wakedb_migrations`, which the tool ignores. The names of 0.4.0 count, the next job copies them, and until then their table cannot be dropped ([options](../one-migration-implementation.md#the-record-of-names)).
- **Cost and limits:** A push to a database with only the old table fails until a job has run or the table is renamed. Below format level 5 both tables are written, and a node of 0.4.0 reads only the old one. A tool that drops every table drops this one too.
- **Tests:** `drivers/drizzle-push-keeps-migration-names.slow.js`, and the two tests of the previous release in `MigrationJob`.
