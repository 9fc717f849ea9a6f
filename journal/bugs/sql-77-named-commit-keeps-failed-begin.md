# A named `COMMIT` did not end the refusals (sql-77)

- **Found by:** A lead of the independent check of SQL.
- **Symptom:** `COMMIT TRANSACTION name` did not end the refusals after a failed `BEGIN`. A guarded step and the shell also missed such a `COMMIT` or `ROLLBACK`.
- **Cause:** They used the class of statements that are certain to parse.
- **Fix:** They share the test of the transaction tracker. That caused [sql-121](sql-121-unparsable-commit-ends-refusals.md).
- **Cost:** None. A transaction that was lost with its connection still needs a `ROLLBACK` without a name, which any node can answer without SQLite.
- **Tests:** The script of this id. The shell's part has none.
