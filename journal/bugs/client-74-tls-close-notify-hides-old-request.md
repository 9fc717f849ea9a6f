# A TLS close_notify hid the age of an abandoned request (client-74)

- **Found by:** the independent check of the clients.
- **Symptom:** Over HTTPS, a resumed node ran an 11 s old write of a disconnected client, after that client's later write.
- **Cause:** The request's age was that of the newest TCP segment, and `close_notify` is data.
- **Fix, cost and limits:** Those of [client-70](client-70-recent-close-frame-hides-old-input.md).
- **Tests:** `tests/regressions/streams/tls-close-notify-keeps-request-age.slow.js`, `PausedNodeTest.CancelsAnHttpRequestWhoseLastBytesAreRecent`.
