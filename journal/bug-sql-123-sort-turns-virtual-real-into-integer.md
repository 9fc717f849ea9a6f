# A sort turns a virtual `REAL` into an integer (sql-123, open)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** With `g REAL AS (a + 1)`, `SELECT g FROM t ORDER BY a` returns the integer 3 instead of 3.0. Native SQLite 3.53 does too.
- **Cause:** Probably, the affinity only flags the integer as a real, and the sorted record drops that flag.
- **Fix:** None was tried. The same code computes index keys, so a change must be checked against stored indexes. A `STORED` column is not affected.
- **Test:** The script of this id in `tests/regressions/open`.
