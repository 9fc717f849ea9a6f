# A row value `IN` stopped at a NULL (sql-155)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** `a = '1' AND (b, c) IN (...)` missed rows if `a` was an indexed integer and a value of `c` was NULL.
- **Cause:** The NULL skipped the conversion of the key prefix. The loop then found no entry with that prefix, and ended.
- **Fix:** A NULL in any field skips the early exit.
- **Cost:** None. A first fix removed the early exit, and caused [sql-172](sql-172-row-value-in-join-exceeds-timeout.md).
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-searches.js`.
