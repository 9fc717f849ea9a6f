# A full-text flush reset `last_insert_rowid()` (sql-78)

- **Found by:** A lead of the independent check of SQL.
- **Symptom:** In a transaction that had written to an FTS3 or FTS4 table, `last_insert_rowid()` became 0, and an `INSERT` could store that. Native SQLite has the bug too.
- **Cause:** At a savepoint, including that of a statement, SQLite's module flushes with an `INSERT` of its own.
- **Fix:** The flush restores the value.
- **Cost:** None.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/virtual-tables.js`.
