# A migration committed orphans after it replaced a referenced column (client-502)

- **Found by:** an independent check (a model).
- **Symptom:** `DROP COLUMN sku`, followed by a rename or addition of another `sku`, left every order without its product, with exit code 0.
- **Cause:** `MigrationWrites` ignored `DROP COLUMN`. SQLite permits it for a column that another table references, and the property test had no such statement.
- **Fix:** A dropped column counts as an updated one, so its child tables are checked.
- **Cost and limits:** Dropping a column of a table with generated columns checks all keys of that table.
- **Tests:** `MigrationWritesTest` and `tests/cli/migration.test.js`.
