# A cursor reported STREAM_EXPIRED after its commit (client-02, core-13)

- **Found by:** the independent check of the clients, and the independent check of the core.
- **Symptom:** An unfetched cursor on another node than the primary committed a `DELETE`, and reported a definite failure.
- **Cause:** The primary runs ahead of the sink, and only retryable sink errors became unknown outcomes.
- **Fix:** `SendQuery` maps every sink error of a query that is not idempotent to `OUTCOME_UNKNOWN`.
- **Tests:** `tests/regressions/streams/expired-cursor-reports-its-commit.slow.js`,
  `tests/regressions/streams/forwarded-cursor-reports-its-commit.slow.js`.
- **Cost and limits:** None.
