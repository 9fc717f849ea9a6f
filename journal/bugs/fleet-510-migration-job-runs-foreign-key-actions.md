# A migrate job ignored `PRAGMA foreign_keys = OFF` (fleet-510)

- **Found by:** an independent check (a model).
- **Symptom:** `REPLACE` of a parent row deleted its 100 child rows in every selected database, and the job succeeded. The shell kept them. With Prisma's PRAGMAs a job committed orphans, and Drizzle's rebuild failed.
- **Cause:** The job ran the script after its own `BEGIN IMMEDIATE`, where SQLite ignores that PRAGMA, and had no final check.
- **Fix:** The job uses the shell's `MigrationTransaction`: [one implementation](../one-migration-implementation.md).
- **Cost and limits:** A job takes several programs for each database, and no longer cascades a deletion.
- **Tests:** `tests/cli/migration.test.js`.
