# Three index plans returned wrong rows (sql-145)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** With an index or after `ANALYZE`, an `IN` missed rows, a `LEFT JOIN` had extra ones, and `count(DISTINCT) FILTER` was too low.
- **Cause:** A seek-scan needs its keys in index order, unlike the terms of an `OR`, or row values for a `DESC` key.
  The NULL row of a join resumed an `IN` loop that an earlier row had left unfinished. The plan for `DISTINCT` skipped the duplicates of a row that `FILTER` rejected.
- **Fix:** The seek-scan is off ([sql-156](sql-156-seek-scan-with-interleaved-row-value.md)). The NULL row ends its `IN` loops. An aggregate with `FILTER` gets no plan for `DISTINCT`.
  A comparison of random joins with and without indexes found the case of `DESC`.
- **Cost:** Such a query searches for each value of `IN`, or keeps a set of the distinct values.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-searches.js`.
