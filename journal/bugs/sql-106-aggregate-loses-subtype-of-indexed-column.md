# An indexed column lost its subtype in an aggregate or a view (sql-106)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** With an index, a JSON function quoted a virtual column.
- **Cause:** The fix of [sql-92](sql-92-indexed-virtual-column-loses-subtype.md) missed the references of an aggregate query, and flattening a view dropped the flag of the reference.
- **Fix:** Flattening keeps it. For aggregates, see [sql-95](sql-95-group-by-loses-subtype.md).
- **Cost:** Such a query reads the row.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-expressions.js`.
