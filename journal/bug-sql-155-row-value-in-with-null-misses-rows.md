# A row value `IN` stopped at a NULL (sql-155)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** `a = '1' AND (b, c) IN (...)` missed rows if `a` was an indexed integer and a value of `c` was NULL.
- **Cause:** The NULL skipped the conversion of the key prefix. The loop then found no entry with that prefix, and ended.
- **Fix:** The loop of a row value has no early exit.
- **Cost:** One search for each value, even if no row has the prefix.
- **Tests:** The script of this id.
