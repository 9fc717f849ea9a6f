# `max_format_level = 2` weakened a purge

**Found by.** The independent check of the operator's tools.

**Symptom.** On two 0.3.0 nodes with that setting, a purge during a relocation left the rows in both buckets.

**Cause.** Control requests followed the level that a node announces. That also dropped a request's epoch and a revocation's notice.

**Fix.** They are sent at the newest level. Earlier releases refuse such a request before they act on it, and then get it at their level. Announcing the release was rejected: the heartbeat and the handshake have no field for it that 0.2.0 ignores.

**Tests.** The script `ops-26`, and `known-32-purge-in-mixed-cluster` for a real 0.2.0 node.

**Cost.** A second round trip for an administrative request to a node of an earlier release.
