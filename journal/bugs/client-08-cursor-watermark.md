# A WebSocket read went backwards after a cursor (client-08, core-07)

- **Found by:** the independent check of the clients, and the independent check of the core.
- **Symptom:** A cursor on a replica returned 2, and a later read on the primary returned 1.
- **Cause:** The connection did not record the token of an unfinished cursor, and a replica can be ahead of the confirmed state.
- **Fix:** It records the token of the result's head.
- **Tests:** `tests/regressions/freshness/websocket-read-follows-open-cursor.slow.js`,
  `tests/regressions/freshness/websocket-session-follows-store-replica.slow.js`.
- **Cost and limits:** None.
