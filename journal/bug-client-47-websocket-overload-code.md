# An overload reached WebSocket clients as INVALID_ARGUMENT (client-47)

- **Found by:** the independent check of the clients.
- **Symptom:** `@libsql/client` got an error that must not be retried.
- **Cause:** The statement behind a refused `open_stream` or `store_sql` names an unknown id.
- **Fix:** After such a refusal, an unknown id on that connection gets `OVERLOADED`.
- **Tests:** `tests/regressions/slow/client-47-*.js`.
- **Cost and limits:** The driver caches a refused text, so that statement fails until the driver replaces its connection. Closing the
  connection would end its other transactions.
