# The client library took the connection limit for an unknown outcome (client-39)

- **Found by:** the independent check of the clients.
- **Symptom:** `@wakedb/client` threw `OutcomeUnknownError` for the node's own 503, without a retry.
- **Cause:** Its list of definite codes for 503 lacked `OVERLOADED`.
- **Fix:** The list has all codes of docs/api.md.
- **Tests:** `tests/regressions/drivers/client-retries-connection-limit.js`.
- **Cost and limits:** None.
