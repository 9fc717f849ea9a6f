# Leads in membership, takeover and the store

The independent checks listed these from reading, without a script.

| Lead | Result |
|---|---|
| An old `region_store` table unfreezes a committed relocation | Real by reading. `CommitRelocation` [verifies the target's bucket](bugs/ops-01-missing-region-store-entry.md) first. `Relocation.NodeWithoutTheTargetsBucketDoesNotUnfreezeTheSource` shows it. |
| A bucket is used without the check of conditional writes | Real. A bucket gets its id, which its first use needs, only after the check. |
| Sealing and a takeover's uploads have fixed deadlines; `max_open_databases` refuses takeovers | Real, and [fixed](bugs/stress-12-log-loaded-into-memory.md). |
| An unprobed node stays in a paused node's placement | Real, and [fixed](bugs/core-12-stale-unprobed-peer.md). |
| One `node_id` in two regions | Real. The older process is [evicted](bugs/core-06-superseded-process.md). |
| A node with `max_format_level` joins if its reads at start fail; an old process outlives the rise of the level | Real, and [fixed](bugs/known-27-outdated-node-is-ready.md). |
| A node with a longer `heartbeat_interval` is fenced | Real. From format level 3, membership messages carry the sender's `failure_timeout`, and an observer uses the longer one. `Membership.NodeWithALongerHeartbeatIntervalIsNotAbandoned` shows it. |
| K31: a cached DNS answer survives NXDOMAIN | Real. That answer now removes it (`HostResolverTest.RemovedNameLosesItsCachedAnswer`). A name server that fails or is silent still leaves it in use, so that its outage is not the store's. |
| MinIO ignores conditions without a read quorum | Open, and not reproduced. [Its report](https://github.com/minio/minio/issues/21603) was closed by a change of October 2025. A healthy store shows no sign of it, so no check at start can. |
| K23: an eventually consistent store | [Partly fixed](bugs/K23-eventually-consistent-store.md). Consistency stays an assumption. |
| K34: a node that is cut off but writes heartbeats blocks a move | [Open](bugs/K34-cut-off-node-blocks-move.md). |
| K36: a node whose clock is outside the validity of the store's certificate does not start | Correct. It could start only by accepting an expired certificate. [Guarantees](../docs/guarantees.md) names this use of the clock. |
| One blocked worker of a peer silences the probes (stress-06) | Real. A probe now uses its own connection while that works, whatever other workers have seen. `RealPeerNetwork.FailureOfAnotherWorkersConnectionDoesNotSilenceProbes` shows it. |
