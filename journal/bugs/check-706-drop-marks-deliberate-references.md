# A rebuild's drop marked deliberate references to the copy (check-706)

- **Found by:** an independent check (a model) of the fix of `last-604`. No release had it.
- **Symptom:** `note` referenced `__new_item` on purpose. After `item` was dropped and created again, `note` referenced it, and its cascade deleted a row of `note`.
- **Cause:** References were marked and moved back by renames, which change every reference to a table.
- **Fix:** That of [`check-705`](check-705-drop-renames-copy.md), which selects single references in both directions.
- **Tests:** `RebuildGuardTest.MovesOnlyTheReferencesToTheDroppedTable`, `sql/rebuild-spares-deliberate-references.js`.
