# A paused primary started abandoned writes that another node forwarded (client-81)

- **Found by:** the independent check of the clients.
- **Symptom:** A client sent ten writes of 300 kB through another node, and closed its WebSocket while the primary was paused. In 8 of 12 rounds, one of them replaced the application's later write. Writes of 20 kB did not.
- **Cause:** `PeerServer` started each call unless the peer connection had ended, and the `kCancel` frames waited behind the requests.
- **Fix:** After a pause, the node pings the caller and holds every call except membership probes until the pong, which follows all queued cancellations.
  Pongs have no number, so it counts them, which also works with older releases. After 10 s it refuses the held calls as not started.
  A caller no longer sends a request that was cancelled while it waited for a full send queue, because that request could follow the pong.
  Refusing all waiting calls was rejected: it would fail the open transactions of live clients.
- **Cost:** After a pause, the first calls of each peer connection wait for one round trip, and one more for each pong that a full send queue had dropped.
- **Limits:** A pause below 1 s is not detected. A call that had started before the pause, or that is cancelled after the pong, can still finish.
- **Tests:** `failover/paused-primary-drops-forwarded-writes.slow.js`, `PeerNetworkTest.ResumedPeerReadsCancellationsBeforeItStartsCalls`.
