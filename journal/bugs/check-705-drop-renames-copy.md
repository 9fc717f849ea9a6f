# A rebuild's drop changed the name of the copy (check-705)

- **Found by:** an independent check (a model) of the fix of `last-604`. No release had it.
- **Symptom:** After `DROP TABLE item`, `sqlite_master` and `sqlite_sequence` had `__NeW_item`. An update of the copy's counter matched no row, and a deleted `AUTOINCREMENT` id was assigned again.
- **Cause:** The drop marked the moved references by renaming the copy. Identifiers ignore the case, but those columns do not.
- **Fix:** `MoveReferences` replaces the parent's name in the `REFERENCES` clauses of `sqlite_master`, with the schema edit of `ALTER COLUMN`. No table is renamed. A rename that is rolled back still checks that the rebuild can finish.
- **Cost:** None that was measured: one rename and one schema reload replace two renames. Until the copy is renamed, `PRAGMA foreign_key_list` still shows `__NeW_item` for the moved keys.
- **Tests:** `RebuildGuardTest.DropKeepsTheNameOfTheCopyAndTheChangeCounts`, `sql/rebuild-keeps-name-of-copy.js`.

| Other option | Why not |
|---|---|
| A third, legacy rename to the original spelling | It leaves `check-706`: a rename changes all references to a table. |
| A comment as the marker | The tools' rename would leave it in the schema for good. |
| A table of the moved keys | Exports and `sqlite_master` would show it. |
