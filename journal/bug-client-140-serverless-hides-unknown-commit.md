# A committed transaction was reported as a SQL error (client-140)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** After a `COMMIT` with an unknown outcome, `transaction()` of `@tursodatabase/serverless` threw "cannot rollback - no transaction is active".
- **Cause:** The driver drops its baton after a 504. Its `ROLLBACK` then fails on a new stream, and replaces the first error.
- **Fix:** In a transaction, that driver gets `OUTCOME_UNKNOWN` in a 200 response with a baton.
- **Cost:** After such a `COMMIT`, the stream refuses statements until `ROLLBACK`.
- **Limit:** After a broken connection, the driver still loses its baton ([client-113](bug-client-113-failed-request-loses-session-token.md)) and throws the SQL error. `transactionAsync()` keeps the first error.
- **Tests:** `slow/client-140-*` and `HttpStreamLifetimeTest.UnknownOutcomeInATransactionKeepsTheBaton`, which used to require the lost baton.
