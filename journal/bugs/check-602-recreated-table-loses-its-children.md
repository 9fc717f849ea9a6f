# A table that was created again lost its foreign keys to the copy (check-602)

- **Found by:** an independent check (a model).
- **Symptom:** `DROP TABLE NAME` and `CREATE TABLE NAME` succeeded while an equal `__new_NAME` existed, as after an interrupted migration. The child tables kept referencing the copy, also after its drop. Deletions of parents left orphans, and children of new parents were refused.
- **Cause:** As in check-601: only a rename of the copy moved the references back.
- **Fix:** That of check-601. It also applies if the copy was dropped, or if another table is renamed. With foreign keys on, the statement fails while rows reference the copy, because it would commit orphans. Moving the references at the drop of the copy instead would have missed a copy that is never dropped.
- **Cost:** It caused [`last-604`](last-604-new-table-takes-deliberate-references.md).
- **Tests:** `RebuildGuardTest.ReferencesTheTableThatTakesTheDroppedName` and `KeepsReferencesAndPragmasIfARecreationFails`.
