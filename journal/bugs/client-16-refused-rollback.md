# A refused ROLLBACK left its transaction open (client-16)

- **Found by:** the independent check of the clients.
- **Symptom:** `libsql` kept its baton after a `ROLLBACK` got 503. Later writes were acknowledged inside the old transaction, and lost.
- **Cause:** Errors before the session left the transaction and the baton valid.
- **Fix:** A node that cannot reach the stream answers `ROLLBACK` with 200 and a baton that has only the checkpoint (`DetachStream`).
  Nothing can then commit the old transaction. A starting node holds SQL requests. Losing the transaction on the stream's node alone is not
  enough, because that node may be unreachable. A node past `max_connections` still serves small requests with a baton.
- **Tests:** `tests/regressions/streams/refused-rollback-loses-no-write.slow.js`, and `streams/rollback-passes-connection-limit.js`.
- **Cost and limits:** The old transaction holds the write lock until it times out. A `ROLLBACK` that no node receives cannot be fixed: see
  `leads-streams.md`.
