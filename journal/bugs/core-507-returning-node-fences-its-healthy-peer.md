# A node that returned from an outage sealed its healthy peer's log (core-507)

- **Found by:** an independent check of 0.4.0 (a model), in a region of two nodes, one of which got its store back 300 ms before its peer link.
- **Symptom:** Every open transaction of the region failed, and its databases needed a second takeover.
- **Cause:** The node's first heartbeat reported its peer as silent, from the silence of its own outage. It was the only witness, and the node id decided.
- **Fix:** Rule V3: that silence does not count, and a node whose report follows its own outage loses a tie. See [the design](../false-takeovers.md).
- **Cost:** A heartbeat field of format level 5. Below that level, a peer link that returns over 2 s after the store still lets the node id decide.
- **Tests:** `FalseTakeover.ReturningNodeSparesItsPeer`, with lags of up to 15 s, `failover/returning-node-spares-peer.manual.js` and `specs/failure_verdicts.pml`.
