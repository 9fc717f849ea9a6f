# A WebSocket read went backwards after a cursor (client-08, core-07)

- **Found by:** the independent check of the clients, and the independent check of the core.
- **Symptom:** A cursor on a replica returned 2, and a later read on the primary returned 1.
- **Cause:** The connection did not record the token of an unfinished cursor, and a replica can be ahead of the confirmed state.
- **Fix:** It records the token of the result's head.
- **Tests:** `tests/regressions/slow/client-08-websocket-read-goes-backwards-after-cursor.js`,
  `tests/regressions/slow/core-07-websocket-session-goes-backwards.js`.
- **Cost and limits:** None.
