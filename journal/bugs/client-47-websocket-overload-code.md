# An overload reached WebSocket clients as INVALID_ARGUMENT (client-47)

- **Found by:** the independent check of the clients.
- **Symptom:** `@libsql/client` got an error that must not be retried.
- **Cause:** The statement behind a refused `open_stream` or `store_sql` names an unknown id. The driver also caches a failed `store_sql`, and fails that statement
  without a request until it replaces its connection.
- **Fix:** After a refused `open_stream`, an unknown stream id gets `OVERLOADED`. No overload answers `store_sql` with an error. Up to 512 KiB per connection, which holds the
  driver's cache, the text is [kept](client-82-refused-stored-sql-exhausts-memory.md), and its statements get `OVERLOADED` until it fits the share of stored SQL. Beyond that, the connection closes with code 1013.
  Closing at the first refusal was rejected, because it ends other transactions, and the next connection would store all texts again.
- **Tests:** `tests/regressions/overload/websocket-refusal-is-retryable.slow.js`, `StoredSqlAboveItsShareIsRefusedOnlyDuringTheOverload`.
- **Cost and limits:** That memory. A client that stores more, or whose database has no memory left either, loses its connection instead of getting an error.
