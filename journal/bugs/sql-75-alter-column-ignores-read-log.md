# ALTER COLUMN never moved a deferred transaction to the head (sql-75)

- **Found by:** the independent check of SQL.
- **Symptom:** As the first write of a deferred transaction, it got `SQLITE_BUSY_SNAPSHOT` after an unrelated commit.
- **Cause:** `RunWithUpgrade` repeats only a write, and the rollback of the statement's savepoint had marked it as read-only.
- **Fix:** `RunAlterColumn` marks it as a write, as the rebuild of indexes does. That has no cost.
- **Test:** the script `sql-75`.
