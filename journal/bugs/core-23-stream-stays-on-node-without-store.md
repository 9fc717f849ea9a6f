# A node without the store kept its streams and stayed ready (core-23)

- **Found by:** the independent check of the core.
- **Symptom:** A node lost only the store and was taken over. Each read with one of its batons got 503 after 10 s, even through the new owner, and its `/readyz` was 200 after 74 s.
- **Cause:** Only a node that did not answer its peers was avoided. The node itself could not read the seal of its stream.
- **Fix:** Once a node's heartbeat has stopped, a read moves a stream without state away from it, as a write already did. The node fails `/readyz` from a peer's report of that stop until its next heartbeat.
  An outage of the whole store causes no such report, so all nodes stay ready. One of a single bucket does: see [core-30](core-30-write-outage-of-one-bucket-stops-reads.md).
- **Cost:** A node whose heartbeat is late by several seconds is briefly not ready. One that misses every report stays ready.
- **Test:** `failover/stream-leaves-node-without-store.slow.js`.
