# `OR FAIL` kept changes after a limit error (sql-94)

- **Found by:** A sweep of the free memory over writes to temporary tables.
- **Symptom:** `INSERT OR FAIL` reported `SQLITE_NOMEM`, but kept its changes of temporary tables.
- **Cause:** It ignored a refused allocation and then violated a constraint. Temporary tables have no write set for the host to discard.
- **Fix:** The check at the end of a write also precedes `OR FAIL`. For virtual tables, see [sql-115](sql-115-rtree-or-fail-keeps-rows.md).
- **Cost:** The whole transaction is rolled back.
- **Tests:** `OrFailKeepsNoChangeAfterALimitError` in `tests/sql/limits_test.cc`.
