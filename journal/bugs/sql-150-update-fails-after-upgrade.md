# An `UPDATE` failed after an upgrade (sql-150)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** Every `UPDATE` of a row that sql-91 had damaged in 0.2.0 failed with `SQLITE_CORRUPT`, while `verify` succeeded.
- **Cause:** The fix of sql-91 deletes the old index entry, which had another key. Nothing compared such an index with its table.
- **Fix:** An index on a `STORED` column is a computed index, so the first write after the upgrade repairs it.
- **Cost:** One comparison of each such index after the upgrade.
- **Tests:** The script of this id.
