# A trigger of `REPLACE` duplicates a unique key (sql-200, open)

- **Found by:** the independent check of the fix of sql-173. The fault is older than that fix.
- **Symptom:** An `INSERT` stores a duplicate `UNIQUE` value if its `REPLACE` deletes a row whose cascade runs a trigger that writes that value to another row.
- **Cause, inferred:** `hooks.sed` calls `CodeUniquenessRecheck` only if the replaced key is the rowid.
- **Why it is open:** No fix was tried. Dropping that condition may suffice.
- **Test:** `open/sql-200`, which is expected to fail.
