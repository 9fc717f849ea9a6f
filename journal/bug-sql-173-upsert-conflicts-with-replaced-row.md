# An upsert conflicts with the row that it replaces (sql-173)

- **Found by:** The second independent check of the SQL fixes.
- **Symptom:** With `INTEGER PRIMARY KEY ON CONFLICT REPLACE`, an upsert that keeps a `UNIQUE` value of the replaced row fails, or writes nothing if that constraint has `IGNORE`. SQLite replaces the row.
- **Cause:** Since the fix of sql-160, that `REPLACE` follows all other checks, as in SQLite's `INSERT` without an upsert.
- **Fix:** None: the bug is open. SQLite's order damages indexes (sql-160). Exempting the replaced row from each check would change instructions that SQLite copies for its second check after triggers. That was judged too risky, and not tried.
- **Workaround:** Use `INSERT OR REPLACE`, or an upsert clause for the primary key.
- **Tests:** The script of this id.
