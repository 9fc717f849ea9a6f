# A query ran on a node of another cluster

**Found by** the independent check of the operator's tools. A node restarted with another store, but the same id, address and secret, and acknowledged a write of its former cluster.

**Cause.** The handshake checked only the node id and the secret.

**Fix.** A node connects only to the incarnation that its view names. It accepts an unknown incarnation only if its own store does not contradict it: it reads that heartbeat during the handshake. The second rule refuses a node that runs on a copy of the bucket and finds the original's live heartbeats there. A cluster id in the handshake was rejected because such a copy has it too, and because 0.2.0 does not send one.

If the heartbeat cannot be read within 750 ms, the peer is accepted, so that an outage of its bucket does not isolate it. Only a node on a copied bucket gets that far. A baton is still valid in any cluster with the same secret, but only the client decides where to send it.

**Tests.** The two `ops-02` scripts in `tests/regressions`.

**Cost.** One GET per node when a peer starts.
