# The tests of revocation raced with the close of an idle WebSocket

- **Found by:** repeated runs of `tests/e2e/lifecycle.test.js`, in 1 of about 25.
- **Symptom:** A request with a revoked token failed with close code 1008 instead of `UNAUTHENTICATED`.
- **Cause:** The test was wrong. A node closes a WebSocket whose token is revoked after 1 s without a message, and the test's sockets are idle for about that long.
- **Fix:** The test also accepts that close, if its reason names the revocation. Each request must still fail.
- **Test:** Of 150 sockets that sent three requests after about 1 s, nearly all got that close. Every error matches the new pattern.
