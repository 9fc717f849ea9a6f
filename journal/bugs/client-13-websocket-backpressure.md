# Backpressure kept a COMMIT unread (client-13)

- **Found by:** the independent check of the clients.
- **Symptom:** Writes that waited for the lock filled the limit, and the transaction expired.
- **Cause:** The connection stopped reading at its limit.
- **Fix:** After 1 s with an open transaction or cursor, it reads up to twice the limit and refuses statements outside transactions.
- **Tests:** `tests/regressions/streams/websocket-backpressure-keeps-transaction.slow.js`.
- **Cost and limits:** Those statements get `OVERLOADED`.
