# A new table took the deliberate references to `__new_NAME` (last-604)

- **Found by:** an independent tester (a model) of the fix of `check-602`. No release had it.
- **Symptom:** A table that referenced `__new_item` on purpose got `item` as its parent when that was created. A cascade from `item` then deleted its rows.
- **Cause:** The name alone was taken as proof that a drop had moved the reference.
- **Fix:** The drop spells the copy `__NeW_NAME`, and only references with that spelling move back. SQLite ignores the case, so the tools' own rename still finds the copy.
- **Cost:** It caused [`check-705`](check-705-drop-renames-copy.md), and missed [`check-706`](check-706-drop-marks-deliberate-references.md).
- **Tests:** `sql/new-table-spares-deliberate-references.js`. `KeepsReferencesAndPragmasIfARecreationFails` expects the new spelling.
