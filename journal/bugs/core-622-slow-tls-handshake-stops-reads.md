# A TLS path of over 3 s stops all reads and commits (core-622)

- **Found by:** an independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** With every response 3.2 s late, handshakes included, cached reads get 503, although they are promised up to 5 s.
- **Cause:** `kConnectTimeout` is a fixed 3 s.
- **Open.** Not tried: a timeout that doubles after consecutive timeouts. Connects that an outage has dropped would then hold the limit of pending handshakes for longer.
- **Tests:** `open/core-622`.
