# An `UPDATE` of a key counts its own row twice (sql-183)

- **Found by:** The random writes that checked the fix of sql-180 with `foreign_key_check`.
- **Symptom:** An `UPDATE` that assigns only the parent key of a row that then references itself can commit an orphan, or be refused. The key is not a rowid. The affinities can be equal.
- **Cause:** `sqlite3FkRequired` returns 1, so the old row is still in the table during the scan for the children of the new key.
- **Fix:** It returns 2 if the table references the assigned key, as it does for an assigned child column. [The random scripts](../sql-corrections.md) found no orphan and no wrong refusal afterwards.
- **Cost:** Such an `UPDATE` deletes its row and rewrites every index entry: 193 instead of 141 ms for 50,000 rows with two indexes. For a rowid key it already did. `PRAGMA foreign_key_check` finds orphans that are already stored.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
