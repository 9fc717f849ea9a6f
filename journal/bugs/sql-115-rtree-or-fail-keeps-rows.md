# `OR FAIL` kept the rows of an R\*Tree after a limit error (sql-115)

- **Found by:** the independent check of the transaction fixes.
- **Symptom:** In a transaction, `INSERT OR FAIL` reported `SQLITE_NOMEM`, but `COMMIT` stored its earlier rows.
- **Cause:** The module had ignored a failed allocation, and then reported a constraint error. A virtual table does that without the instruction that has the check of sql-94.
- **Fix:** Its instruction makes the same check.
- **Cost:** As for an ordinary table, the error aborts the transaction.
- **Test:** the script of sql-115.
