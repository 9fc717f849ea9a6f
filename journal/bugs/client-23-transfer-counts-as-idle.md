# A transaction expired while its client was sending (client-23)

- **Found by:** the independent check of the clients.
- **Symptom:** At 10 Mbit/s, a transaction that inserts 7 MB got `STREAM_EXPIRED` on every attempt. Large responses and WebSocket messages did the same.
- **Cause:** The primary measures idle time from the end of one program to the start of the next, which includes both transfers.
- **Fix:** A transfer that makes progress runs `get_autocommit` on the session, ten times per `idle_transaction_timeout` (`KeepTransactionAlive`).
  - Over HTTP, the client's node finds the baton at the start of the request or response, and reports to the stream's node.
  - A WebSocket message names its stream only when it is complete, and delays all others. So it keeps every transaction of its connection alive, once it has
    taken a tenth of the timeout. Pings and quick messages do not.
  - A forwarded cursor's program ends up to 2 MiB and one row ahead of its client, while the session is still busy. The session's node therefore chooses the id of
    the next binding, and refreshes it (`PeerMethod::kRefreshBinding`, from format level 3).
  - A timer for the whole transfer was rejected: a client that crashes during an upload would hold the write lock for `http_io_timeout`.
- **Tests:** `tests/regressions/streams/transaction-survives-slow-upload.js`, `SlowTransferTest`. That also covers the WebSocket write timeout.
- **Cost and limits:** A slow client holds the write lock for longer, as it could by sending statements. The baton must be the request's first field, as every driver
  sends it. A node sees a response's progress in parts of 256 KiB, and not what its kernel or a proxy still buffers. A 0.2.0 node ignores the reports.
