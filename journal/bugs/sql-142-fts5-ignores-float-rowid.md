# FTS5 ignored a rowid that was no integer (sql-142)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** With `MATCH` and `rowid = 2.0`, as `@libsql/client` sends a number, a query returned every match and a `DELETE` removed the wrong row.
- **Cause:** The module told SQLite not to check the condition, but applied it only to an `INTEGER`.
- **Fix:** It also applies a whole `REAL`, and SQLite checks the condition.
- **Cost:** One comparison for each row.
- **Tests:** The script of this id.
