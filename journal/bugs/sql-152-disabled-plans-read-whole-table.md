# Two disabled plans read a whole table (sql-152)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** `rows_read` rose from 7 to 300,001, and from 3 to 500,000.
- **Cause:** The fix of sql-145 replaced a seek-scan with a scan of the index prefix. That of sql-143 sorted every subquery again.
- **Fix:** `IN` searches for each of its values. A query without a join, `GROUP BY` or `DISTINCT` uses the order of a subquery that has a `LIMIT`, has no `COLLATE` in its order, and is not compound. The queries read 16 and 3 entries.
- **Cost:** Other queries that repeat the order of a subquery still sort.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-searches.js`.
