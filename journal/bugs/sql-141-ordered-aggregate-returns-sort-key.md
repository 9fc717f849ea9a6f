# An ordered aggregate returned its sort key (sql-141)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** `group_concat(a.x ORDER BY b.y)` returned `b.y` if both columns had the same position in their tables.
- **Cause:** SQLite reuses a sort key that equals the argument. Its comparison let cursor 0 match every table.
- **Fix:** No cursor matches another.
- **Cost:** None.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/queries.js`.
