# An upsert conflicts with the row that it replaces (sql-173)

- **Found by:** The second independent check of the SQL fixes.
- **Symptom:** With `INTEGER PRIMARY KEY ON CONFLICT REPLACE`, an upsert that keeps a `UNIQUE` value of the replaced row fails, or writes nothing if that constraint has `IGNORE`. SQLite replaces the row.
- **Cause:** Since the fix of sql-160, that `REPLACE` follows all other checks, as in SQLite's `INSERT` without an upsert.
- **Fix:** The order stays, because SQLite's damages indexes (sql-160). A check that has neither an upsert clause nor `REPLACE` ignores the row with the new rowid. SQLite copies none of those checks. If the deletion can run triggers or actions, an `INSERT` then checks every unique index again, because they can keep or write the key. Before, 1,467 of 3,000 random scripts disagreed with a model and 15 failed `integrity_check`, and afterwards none.
- **Cost:** After such a deletion, one more search per unique index, only with `INTEGER PRIMARY KEY ON CONFLICT REPLACE`.
- **Failed attempt:** Leaving the indexes with `REPLACE` to SQLite's second check, which omits the target of an upsert.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/conflict-resolution.js`.
