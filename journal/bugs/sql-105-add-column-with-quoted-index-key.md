# `ADD COLUMN` changed the meaning of an index (sql-105)

- **Found by:** The independent checks of the operator's tools (as part of [ops-51](ops-51-export-is-refused.md)) and of the SQL fixes.
- **Symptom:** After `ADD COLUMN active`, an index with the string `"active"` no longer matched its table, and import refused the export. Native SQLite does the same.
- **Cause:** An identifier is a string, `TRUE`, `FALSE` or the rowid only while no column has its name. `ALTER TABLE` parses the schema again, but rebuilds no index.
- **Fix:** `ADD COLUMN` and `RENAME COLUMN` fail if the table has rows and the name would replace such an identifier in an index or an indexed virtual column.
  `DROP COLUMN` fails for an indexed column with a name such as `oid`, as it does for other names.
- **Rejected:** Putting the strings in single quotes caused [sql-103](sql-103-add-column-rewrites-shadowed-index.md), and a whole key in single quotes is a column name again. Rebuilding the index would silently change what a unique index enforces.
- **Cost:** The user must drop the index first.
- **Constraints:** Since 0.5.0 the same refusal covers the table's `CHECK` constraints and all of its generated columns. Adding the column under another name and renaming it keeps the strings, because `RENAME COLUMN` requotes them.
  Views, triggers and empty tables [remain as in SQLite](../remaining-sqlite-behaviours.md). Test: `AddColumnKeepsTheMeaningOfAConstraintOrGeneratedColumn`.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/alter-table.js` and of ops-51, and `tests/sql/index_values_test.cc`.
