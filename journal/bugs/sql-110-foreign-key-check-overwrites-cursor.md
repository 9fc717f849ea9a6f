# `foreign_key_check` overwrote its own cursor (sql-110)

- **Found by:** The independent check of the transaction fixes.
- **Symptom:** With an `IN` list in a stale parent key, the check trapped or reported the wrong rows.
- **Cause:** For [sql-52](sql-24-rebuild-fails-statements.md), it built a transient index of the parent. The list took a cursor of the check.
- **Fix:** That change was undone. Reserving the cursors first passed the script, but had no independent check.
- **Cost:** It brought back sql-52, a clear error.
- **Tests:** The script of this id.
