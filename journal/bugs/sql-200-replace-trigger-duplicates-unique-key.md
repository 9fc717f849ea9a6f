# A trigger of `REPLACE` duplicates a unique key (sql-200)

- **Found by:** the independent check of the fix of sql-173. The fault is older than that fix.
- **Symptom:** An `INSERT` stores a duplicate `UNIQUE` value if its `REPLACE` deletes a row whose cascade runs a trigger that writes that value to another row.
- **Cause:** SQLite checks the keys again after such a deletion, but only in the indexes with `REPLACE`. The fix of sql-173 checked the others only for an `INSERT` that replaces a rowid. In an `UPDATE`, SQLite's second check also omits the instruction that reads the conflicting rowid, and so compares an outdated register: `UPDATE OR REPLACE` on a table with a foreign key and two unique indexes could conflict with its own row.
- **Fix:** `CodeUniquenessRecheck` replaces SQLite's second check of the indexes, for `INSERT` and `UPDATE`. Of 8,000 random scripts, 75 failed `integrity_check` before, and none after. In another 115, the first difference is a statement that was refused and now succeeds.
- **Cost:** After a deletion on a table with a foreign key or a recursive trigger, one search for each unique index without `REPLACE`. `OR REPLACE` does the same searches as before. A duplicate that is already stored must be deleted.
- **Wrong guess:** That calling the check for every `INSERT` would suffice. It would have missed `UPDATE`, and searched each index of `INSERT OR REPLACE` a third time.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/conflict-resolution.js`.
