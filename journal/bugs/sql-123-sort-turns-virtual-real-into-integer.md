# A sort turned a virtual `REAL` into an integer (sql-123)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** With `g REAL AS (a + 1)`, `SELECT g FROM t ORDER BY a` returned 3 instead of 3.0, as in native SQLite 3.53. So did windows, `UNION`, and a `REAL` column whose value came from the condition of a partial index.
- **Cause:** The affinity only flags the integer as a real, and a record drops that flag.
- **Fix:** A reference outside an index key or a generated column converts the value. In 3,204 random schemas, the program of `REINDEX` was unchanged.
- **Cost:** One instruction for each reference to a virtual column of such a table. An untyped `STORED` column that copies the value still stores the integer, because existing rows and indexes do.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/generated-columns.js`, and `tests/sql/index_values_test.cc`.
