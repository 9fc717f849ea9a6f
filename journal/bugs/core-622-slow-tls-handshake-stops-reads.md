# A TLS path of over 3 s stopped all reads and commits (core-622)

- **Found by:** an independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** With every response 3.2 s late, handshakes included, cached reads got 503, although they are promised up to 5 s.
- **Cause:** Each timeout closed its connection, and `kConnectTimeout` was 3 s.
- **Fix:** It is 15 s, and a timeout keeps its connection. A stalled connect no longer stands in for a new one, so the longer timeout does not delay the end of an outage. See [recovery](../store-recovery.md#handshakes).
- **Tests:** `store/slow-tls-handshake-serves-reads.manual.js`, `http.ConnectionPoolTest.TimeoutKeepsItsConnectionAndDiscardsTheResponse` and `LostHandshakesDoNotDelayTheRecoveryUntilTheirTimeout`.
