# An index of a UTF-16 database read a BLOB as UTF-8 (sql-93)

- **Found by:** A lead of the independent check of the index fixes.
- **Symptom:** A search missed the row.
- **Cause:** SQLite's functions read a bound or default BLOB as UTF-8, and a stored one as UTF-16.
- **Fix:** That of [sql-90](sql-90-index-entry-keeps-json-subtype.md), and defaults get the database's encoding.
- **Cost:** An import refuses a file with such entries.
- **Tests:** The script of this id, and `tests/sql/index_values_test.cc`.
