# A write outage of one bucket stopped reads and failed the readiness of its region (core-30)

- **Found by:** the independent check of the core. It is a regression of the fixes of core-23 and core-24.
- **Symptom:** One region's bucket refused PUTs and served GETs. Every node of that region failed `/readyz`, and reads through other nodes got 503 after 10 s, although the owner still answered them.
- **Cause:** The other region reported all those heartbeats as stopped. Readiness, route hints and streams treated that as proof that another node could take over.
- **Fix:** They avoid a stopped node only while the heartbeat of another active node of its region advances (`Membership::IsReplaceable()`).
  A stopped node gets no announcement of other stops, so it checks the age of the heartbeats that its probes return.
  Replicas still leave any stopped owner, since they can follow the store.
- **Cost:** The only node of a region stays ready without the store, and hints still lead to it, as before core-23 and core-24.
- **Tests:** `store/reads-survive-write-outage-of-one-bucket.slow.js` and `Membership.StoppedNodeIsReplaceable*`.
