# A legacy rename left foreign keys that referenced a missing table (check-601)

- **Found by:** an independent check (a model).
- **Symptom:** After the drop of a rebuilt table, its copy was renamed with `foreign_keys = OFF` and `legacy_alter_table = ON`. The child tables still referenced `__new_NAME`. Deletions of parents left orphans, and every insert of a child row failed with `no such table`.
- **Cause:** The fix of migration-602 makes the children reference the copy, and relied on the rename to move them back. SQLite does not do so with these PRAGMAs.
- **Fix:** `FindRecreatedTable` detects a statement that gives the dropped name to a table without moving the references. `RestoreReferences` moves them first, with two legacy renames in the statement's savepoint.
- **Cost:** Each `CREATE TABLE` and table rename scans `sqlite_master` once more.
- **Tests:** `RebuildGuardTest.ReferencesTheTableThatTakesTheDroppedName`.
