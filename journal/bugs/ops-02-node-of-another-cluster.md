# A query ran on a node of another cluster

**Found by** the independent check of the operator's tools. A node restarted with another store, but the same id, address and secret, and acknowledged a write of its former cluster.

**Cause.** The handshake checked only the node id and the secret.

**Fix.** A node connects only to the incarnation that its view names. It accepts an unknown incarnation only if its own store does not contradict it: it reads that heartbeat during the handshake. The second rule refuses a node that runs on a copy of the bucket and finds the original's live heartbeats there. A cluster id in the handshake was rejected because such a copy has it too, and because 0.2.0 does not send one.

If the heartbeat cannot be read within 750 ms, the peer is accepted, so that an outage of its bucket does not isolate it. Only a node on a copied bucket gets that far. A baton is still valid in any cluster with the same secret, but only the client decides where to send it.

**Tests.** The two `ops-02` scripts in `tests/regressions`.

**Cost.** One GET per node when a peer starts.

**Second attempt.** Refusing every peer whose heartbeat cannot be read keeps the copy out. But a node that restarted while it could not reach another region's bucket then refused that region's healthy nodes:
20 of 20 writes across the regions got 503, against none. It was kept only for peers of the node's own bucket, without which it serves nothing anyway. That closes the case for clusters with one bucket, and within each region.
Accepting the peer without adding it to the view was rejected, because its forwarded writes and deletions would still run on the original.

`store/node-of-copied-bucket-cannot-join-during-outage.slow.js` shows the fix, and `open/ops-02-node-of-copied-remote-bucket-joins.js` the rest.
A start on a copy while the original is down cannot be refused: it has the same objects and settings as a start after a deliberate move of the bucket, or on a restored one (`open/ops-02-node-starts-on-copy-of-stopped-cluster.js`).
