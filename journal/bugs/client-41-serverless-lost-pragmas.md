# The serverless driver lost its PRAGMAs after a 504 (client-41)

- **Found by:** the independent check of the clients.
- **Symptom:** With `foreign_keys = OFF`, the repetition of a `REPLACE` after a failover deleted the child rows.
- **Cause:** The driver drops its baton after any status but 200. `ReportsInResults` kept an unknown outcome as a status unless a transaction continued.
- **Fix:** A stream with PRAGMA values or temporary objects gets `OUTCOME_UNKNOWN` in its results, with a new baton. So does a request that
  commits and then begins another transaction.
- **Tests:** `tests/regressions/drivers/serverless-keeps-session-state-after-504.js`, and the `Unknown*` cases of `HttpStreamLifetimeTest`.
- **Cost and limits:** Those requests have another HTTP status. A broken connection still loses that state ([driver-02](driver-02-lost-baton.md)).
  A stream with no such state keeps its statuses, on which other clients rely, so the driver then loses `last_insert_rowid()` and `changes()`.
