# A resumed node executed the writes before a close frame (client-62)

- **Found by:** the independent check of the client fixes.
- **Symptom:** A write that `@libsql/client` had abandoned with `close()` overwrote the application's later write.
- **Cause:** The driver sends a close frame and keeps its socket open, so the ping of [core-18](core-18-disconnect-behind-body.md) gets no reset.
- **First fix:** After input that is 1 s old, the node read up to 1 MiB ahead for 300 ms. It missed a close frame behind more, and no bounded buffer finds every one.
- **Fix:** After [a pause](client-70-recent-close-frame-hides-old-input.md), the node sends a numbered ping and executes nothing until its pong arrives, which follows
  all that the client had queued. 1 s of silence between messages also suffices, because a synchronous client answers late. At a close frame the node discards the messages.
  If it reaches `max_request_bytes` plus 1 MiB, 10 s or its memory limit first, it discards them too, and closes with code 1013.
- **Tests:** `tests/regressions/streams/pause-finds-close-frame-behind-large-writes.slow.js`, `tests/regressions/streams/pause-drops-writes-before-close-frame.slow.js`, `tests/regressions/streams/pipelining-client-survives-pause.slow.js`, `PausedNodeTest`.
- **Cost and limits:** After a pause, an active connection waits for one round trip, or 1 s without a pong. A live client with a larger backlog loses its connection.
  Backpressure without a pause closes no connection, so a close frame behind it takes effect only when the node reaches it.
