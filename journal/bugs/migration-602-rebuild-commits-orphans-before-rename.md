# A rebuild without a transaction committed orphans (migration-602)

- **Found by:** an independent check (a model).
- **Symptom:** Payload or `drizzle-kit push` rebuilt a table that is both a child and a parent. A deletion of its parent row between `DROP TABLE` and the rename left orphans in its child table, and every statement succeeded. Release 0.4.0 refused the drop.
- **Cause:** The fix of user-503 dropped the table with foreign keys off. Until the rename, its children referenced a missing table, so a cascade ended at the copy.
- **Fix:** `DropRebuiltTable` drops the table, gives the copy its name and renames it back, in one savepoint. SQLite then makes the children reference the copy, and the tool's rename moves the references again. Refusing copies that have a cascade of their own would have refused Payload's nested arrays and blocks. Refusing writes during that time would need the authorizer to know the schema.
- **Cost:** Two more renames. A rebuild that a view on the table would fail at its rename, with the table gone, now fails at its drop without a change. If no rename follows, the children keep referencing the copy.
- **Tests:** `RebuildGuardTest.EnforcesForeignKeysBetweenTheDropAndTheRename`, `KeepsAParentWhoseCopyCannotBeRenamed` and `DropsAParentInATransactionThatHasReadAnOlderSnapshot`.
