# `RETURNING rowid` of a virtual table was -1 (sql-214)

- **Found by:** A review of release 0.3.0. Stock SQLite 3.53.4 does the same.
- **Symptom:** So was `rowid` beside an explicit `docid`. The `docid` of FTS3 and FTS4 and the first column of an R*Tree were NULL, and `OR IGNORE` returned the rows that it ignored.
- **Cause:** SQLite computes `RETURNING` of a virtual table as a `BEFORE` trigger.
- **Fix:** It follows the insertion, and gets the module's rowid under each of its names. It still reads a copy of the other values, because a module can convert its arguments in place.
- **Cost:** None. The other values are those of the statement, not those that the module stores. Reading the row again would return NULL for a contentless table.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/virtual-tables.js`.
