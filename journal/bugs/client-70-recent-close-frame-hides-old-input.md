# A recent close frame hid the age of the writes before it (client-70)

- **Found by:** the independent check of the fix of client-62.
- **Symptom:** If a paused node resumed within 1 s of a WebSocket's close, the abandoned writes replaced the application's later write: 15 of 15 rounds, and 0 of 10 with an early close.
- **Cause:** `RealSocket::ReadInputAge` is the age of the newest TCP segment, so the close frame reset it. Over HTTP, the end of a body or a TLS `close_notify` does the same.
- **Fix:** The node detects its own pause, as a gap of 1 s between the clock readings of a separate thread (`PauseDetector`). A worker's event loop was rejected for
  that, because an idle one blocks for any time.
  - After a pause, a WebSocket is [read to the end of its backlog](client-62-close-frame-behind-writes.md) before a statement starts.
    That includes statements that were already queued on a stream, which had the same symptom.
  - An HTTP request counts as old if it is read within 2 s of the pause, on a connection without a response since.
- **Tests:** `tests/regressions/streams/pause-drops-queued-writes.slow.js`, `tests/regressions/streams/recent-close-frame-drops-old-input.slow.js`, `PausedNodeTest`.
- **Cost and limits:** One thread that wakes ten times per second, and a few clock readings per request. For 2 s after a pause, an HTTP request with a large body can take
  300 ms longer, and one whose client has closed its output is cancelled. A pause below 1 s is not detected, and a statement that had started before the pause can still finish.
