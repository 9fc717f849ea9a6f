# A recent close frame hides the age of the writes before it (client-70, open)

- **Found by:** the independent check of the fix of client-62.
- **Symptom:** If a paused node resumes within 1 s of a WebSocket's close, the abandoned writes replace the application's later write: 15 of 15 rounds, and 0 of 10 with an early close.
- **Cause, from reading:** `RealSocket::ReadInputAge` is the age of the newest TCP segment, so the close frame resets it. HTTP uses the same function, and was not tested.
- **Fix:** None was attempted. The gap in the node's own event loop would give the age of the oldest input.
- **Tests:** `tests/regressions/open/client-70-*.js`.
