# A `SET NULL` action skipped a parent check (sql-162)

- **Found by:** A lead of the independent check of SQL, reproduced by reading the amalgamation and with random schemas.
- **Symptom:** `INSERT OR REPLACE` and `UPDATE OR REPLACE` committed a row without a parent, for example in a table that references itself with `ON DELETE SET NULL`.
- **Cause:** SQLite omits the lookup inside that action, but tested which trigger it had compiled last, not which it was compiling.
- **Fix:** The lookup is always compiled. Before, 40 of 586 random scripts failed, and afterwards none of 1,753.
- **Cost:** One test for NULL in the action. `PRAGMA foreign_key_check` finds rows that are already stored.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
