# A committed transaction is reported as a SQL error (client-140, open)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** After a `COMMIT` with an unknown outcome, `transaction()` of `@tursodatabase/serverless` throws "cannot rollback - no transaction is active".
- **Cause:** The driver drops its baton after a 504. Its `ROLLBACK` then fails on a new stream, and replaces the first error.
- **Failed attempt:** `OUTCOME_UNKNOWN` in a 200 response with a baton. It caused [client-150](client-150-unknown-commit-blocks-stream.md), and was undone.
- **Workaround:** `transactionAsync()` keeps the first error.
- **Test:** `open/client-140`, which is expected to fail.
