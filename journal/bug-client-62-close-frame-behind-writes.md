# A resumed node executed the writes before a close frame (client-62)

- **Found by:** the independent check of the client fixes.
- **Symptom:** A write that `@libsql/client` had abandoned with `close()` overwrote the application's later write.
- **Cause:** The driver sends a close frame and keeps its socket open, so the ping of [core-18](bug-core-18-disconnect-behind-body.md) gets no reset.
- **Fix:** After input that is 1 s old, the node reads ahead for 300 ms, and discards the messages if the WebSocket closes.
- **Tests:** `tests/regressions/slow/client-62-*.js`.
- **Cost and limits:** It reads up to 1 MiB ahead, if it can reserve that memory. A close frame behind more is still missed, which
  `tests/regressions/open/client-62-*.js` shows. A client can queue any amount, so no bounded buffer finds every close frame.
