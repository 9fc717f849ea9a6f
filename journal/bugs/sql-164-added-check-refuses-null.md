# `ADD CONSTRAINT` refused a NULL (sql-164)

- **Found by:** A lead of the independent check of SQL, reproduced by reading the amalgamation.
- **Symptom:** Adding `CHECK (price > 0)` failed if a price was NULL, although the constraint permits that.
- **Cause:** The check of existing rows required a true result.
- **Fix:** It refuses only a false result.
- **Cost:** None.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/alter-table.js`.
