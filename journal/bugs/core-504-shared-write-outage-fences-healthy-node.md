# A write outage that all nodes shared ended with takeovers (core-504)

- **Found by:** an independent check of 0.4.0 (a model), with a bucket that answered no PUT for 8 s in a cluster of two regions.
- **Symptom:** The first node whose heartbeat landed sealed its peers. Waiting commits got 504, and open transactions were lost.
- **Cause:** A node of another region saw the heartbeats stop while its own went to a healthy bucket, and every node accepted its announcement as a verdict.
- **Fix:** Rule V1: only a node's own region turns a stop into a failure, unless the node is silent or its region is lost. [The design](../false-takeovers.md) has the measurements.
  Other regions now also keep reading through the owner during the outage.
- **Cost:** A region whose nodes all answer but cannot write leaves the other regions' placement 4 s later. It gets its substitute at the same time as before.
- **Tests:** `FalseTakeover.WriteOutageOfOneRegionDeposesNoNode`, `BucketWithRandomDelaysAndLossesDeposesNoNode`, `BucketThatLosesMostWritesDeposesNoNode`, `OtherRegionReadsDuringAWriteOutage`, `failover/shared-write-outage-fences-no-node.manual.js` and `specs/failure_verdicts.pml`.
  `Membership.StoppedNodeIsReplaceableOnlyWhileAnotherNodeOfItsRegionWrites` required the bug: that another region abandons a stream during the shared outage. It now requires the stop, and the abandonment only once the peer has written.
