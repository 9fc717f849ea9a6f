# A cursor sent the rows of a failed write (client-22)

- **Found by:** the independent check of the clients.
- **Symptom:** `libsql`'s `get()` returned the row of an `INSERT ... RETURNING` that violated a deferred foreign key.
- **Cause:** The driver reads only the first row.
- **Fix:** An HTTP cursor removes a failed write's unsent entries.
- **Tests:** `tests/regressions/drivers/libsql-get-reports-failed-commit.js`.
- **Cost and limits:** None.
