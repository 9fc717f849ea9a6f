# A committed transaction is reported as a SQL error (client-140)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** After a `COMMIT` with an unknown outcome, `transaction()` of `@tursodatabase/serverless` throws "cannot rollback - no transaction is active".
- **Cause:** The driver drops its baton after a 504. Its `ROLLBACK` then fails on a new stream, and replaces the first error.
- **Failed attempt:** `OUTCOME_UNKNOWN` in a 200 response with a baton. It caused [client-150](client-150-unknown-commit-blocks-stream.md), and was undone.
- **Fix:** A `ROLLBACK` without a baton succeeds. With a `close` it still fails: `@libsql/client` sends each `execute()` on its own stream, so the statements before it have committed.
  At a [stream URL](../stream-urls.md), the error comes in a 200 response after all, but the stream is then in autocommit mode.
- **Test:** `drivers/serverless-reports-unknown-commit.js`.
