# A node accepted a store without read-after-write consistency

**Found by.** The review of the project's own records.

**Symptom.** A node started on a store that cached the absence of a key. Leases and takeovers rely on such a 404.

**Cause.** The check at start never read a key before it wrote it, and read only one key afterwards.

**Fix.** Partial. On 16 keys it now reads, creates, reads, replaces and reads, and refuses the store after one outdated answer.

**Tests.** `tests/regressions/store/start-refuses-cached-absent-keys.js`.

**Cost and limits.** 48 GETs, 32 PUTs and 16 DELETEs per checked bucket at each start. No check can be complete. A store that lags only
later, or only for other regions, answers every probe like a consistent one, and so does MinIO while it has its read quorum. A node that holds
no state cannot tell an old manifest from the current one either (`tests/regressions/open/K23-store-turns-stale-after-start.js`).

**Second attempt.** Nodes now [repeat the check](R2-store-stops-fencing-after-start.md), so a store whose reads of a node's own writes turn stale stops them.

The argument about a stateless node overlooked the claim: its conditional PUT fails on an outdated manifest. A build in which a wake's reads wait for the claim passed the open script.
But the first read of a sleeping database then took 68.6 ms instead of 32.5 ms at the median, and 178 instead of 87 ms at p99 (profile `standard`, 20 databases, about 330 wakes each, a busy machine). It was not kept.
It would not have sufficed either: leases, takeovers and the replicas of sleeping databases also believe a GET, and a stale 404 of a log slot can be excluded only by a PUT per read.
Remembering the last revision in memory helps only the node that wrote it, whose own writes the check already tests.
