# An untyped `STORED` column stored 3 for 3.0 (sql-215)

- **Found by:** A review of release 0.3.0. Stock SQLite 3.53.4 does the same.
- **Symptom:** With `g REAL AS (a + 1), s AS (g) STORED`, `typeof(s)` was `integer`.
- **Cause:** REAL affinity only flags a whole number. SQLite converts it when an expression reads an ordinary column, but not a generated one.
- **Fix:** The result of an untyped `STORED` column is converted.
- **Cost:** One instruction. An existing row gets the new type at its next `UPDATE`, which also rewrites its index entries (sql-91). Entries are computed from stored values, so no index becomes stale.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/generated-columns.js`.
