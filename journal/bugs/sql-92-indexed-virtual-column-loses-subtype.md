# An indexed virtual column lost its JSON subtype (sql-92)

- **Found by:** Random schemas, whose indexed queries were compared with scans.
- **Symptom:** A JSON function quoted a value that it nested without the index.
- **Cause:** A virtual column, or an aggregate's argument under `GROUP BY`, was read from an index, which stores no subtype.
- **Fix:** It is computed if it is the argument of a JSON function. See also [sql-95](sql-95-group-by-loses-subtype.md) and [sql-106](sql-106-aggregate-loses-subtype-of-indexed-column.md).
- **Cost:** Such a query reads the row.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-expressions.js`, and `tests/sql/index_values_test.cc`.
