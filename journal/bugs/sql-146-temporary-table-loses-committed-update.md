# A temporary table lost a committed `UPDATE` (sql-146)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** After a failed statement and a write that changed no row, a temporary table larger than the cache had old values.
- **Cause:** SQLite leaves committed pages of a temporary file dirty. A commit without changes wrote none of them, but marked them clean.
- **Fix:** Such a commit leaves them dirty.
- **Cost:** None.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/writes.js`.
