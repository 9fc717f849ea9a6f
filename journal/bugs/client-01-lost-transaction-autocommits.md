# The rest of a lost transaction autocommitted (client-01)

- **Found by:** the independent check of the clients.
- **Symptom:** With `@tursodatabase/serverless`, 3 of 4 rows of a rejected transaction were committed.
- **Cause:** The driver drops its baton after any status but 200.
- **Fix:** Its two forms of request get their errors in a 200 response with a new baton (`ReportsInResults`), also if the body is too large
  or malformed. Doing that for all pipelines was rejected, because other clients rely on the statuses. An unknown outcome becomes
  `STREAM_EXPIRED` if the request could not commit.
- **Tests:** `tests/regressions/drivers/serverless-commits-nothing-of-lost-transaction.js`.
- **Cost and limits:** Those requests have another HTTP status. A stream without a checkpoint ends if such a request cannot reach its node.
