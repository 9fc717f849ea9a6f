# A statement journal exceeded the temporary limit (sql-153)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** Three updates of a whole table, with a savepoint between them, failed with `SQLITE_FULL`.
- **Cause:** Since the fix of sql-140, changed pages, the savepoint journal and the statement journal can each reach the size of the database.
- **Fix:** The limit is `max_temporary_bytes` plus three times the database size, instead of twice.
- **Cost:** A connection can use that much more disk.
- **Tests:** The script of this id.
