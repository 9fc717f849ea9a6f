# An `UPDATE` of a key counts its own row twice (sql-183, open)

- **Found by:** The random writes that checked the fix of sql-180 with `foreign_key_check`.
- **Symptom:** An `UPDATE` that assigns only the parent key of a row that then references itself can commit an orphan, or be refused. The key is not a rowid. The affinities can be equal.
- **Cause, inferred:** `sqlite3FkRequired` returns 1, so the old row is still in the table during the scan for the children of the new key.
- **Why it is open:** No fix was tried. Returning 2 for a self-reference would change the programs of keys with equal affinities.
- **Workaround:** Also assign the child column.
- **Test:** `open/sql-183`, which is expected to fail.
