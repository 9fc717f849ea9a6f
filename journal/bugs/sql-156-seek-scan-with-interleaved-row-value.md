# A seek-scan missed the rows of interleaved `IN` terms (sql-156)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** After `ANALYZE`, `a = ? AND (b, d) IN (...) AND c IN (...)` missed rows.
- **Cause:** The loops did not produce their keys in index order. It was the third such case, after two in sql-145.
- **Fix:** The seek-scan is off.
- **Cost:** One search for each value of `IN`, as without `ANALYZE`.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-searches.js`.
