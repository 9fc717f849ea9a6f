# A drain waited for an expired transaction (client-14)

- **Found by:** the independent check of the clients.
- **Symptom:** The WebSocket closed with 1006 after 25 s.
- **Cause:** The stream's transaction flag had no time limit.
- **Fix:** It is an expiry time. A cursor that was read to its end, or failed, does not delay a drain either.
- **Tests:** `tests/regressions/failover/drain-ignores-expired-transaction.slow.js`.
- **Cost and limits:** None.
