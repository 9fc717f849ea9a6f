# Independent check of the disk cache and the new wake

The tester wrote none of this code. The check covers main from 8a7a1184 to 0ea18223: the cache tiers, rules C7 to C9, slow stores, resignation and split peer messages.
The machine's load was over twice its core count, so no latency was judged.

## Finds

All three came from reading the code behind a promise and then writing a request for it. Random faults found none.

| Find | Cause | Fix and test |
|---|---|---|
| After a source's purge had succeeded, a fork's file on its former node kept the source's wake pack. | A file named a source only through its cached layers. A fork that is served from the copied pack has none. | A file records the storage ids of all its snapshots, and takes only a pack that lists one of their layers. `purge/erases-disk-cache-of-forks`, `DiskCacheTest.KeepsNoWakePackOfAnotherDatabase` |
| The same for the layers of a relocated source, also on a node that had missed the purge. This was a known issue. | Notices and sweeps named only the database's id. | The purge announces each storage id, and stores a marker for the sweeps. The same script. The sweep of `cache_store` reads these markers too, but has no test with them. |
| A deposed owner answered a final 413 or 500 that its outdated data had caused, also the data of a deleted database whose name was reused. | Such errors waited for unconfirmed commits, but not for a proof of freshness. A retained claim (C9) extends this to sleeping databases. | They wait like results. `Takeover.PausedOwnerReturnsNoErrorOfItsOutdatedState` |

The first fix evicts each fork's file once when its source is purged, even after the fork has its own layers. Two other designs were rejected without a measurement.
Keeping only packs whose layers are all current would refuse most tree packs after a compaction. The existing purge markers cannot drive the sweeps, because the
expiry of a plain deletion stores them too, and its forks would be evicted every hour.

Reading also found a race that could abort a node: a closed primary added its claim after a new wake had begun. It was not reproduced, and 9675b1bf fixes it.
The simulation had missed the first two finds because it looks only for files named after the purged database.

One seed of the simulation in about 3,500 reported `revoked token`. That was an error of its checker. A purge found no database of the name, two concurrent imports raced, and the
purge succeeded by erasing the loser. It thus preceded the winner's creation and deleted nothing. The checker now counts a purge as a revocation only if one of its jobs names a known database.
The seed no longer failed on main, so this rests on its log and on a case of `PromiseChecker.DetectsWrongHistories`.

## Promises and method

Four nodes in two regions ran with `idle_timeout = 250ms`, a disk cache of 6 or 256 MiB, a `cache_store`, and an `ownership_timeout` of 0, 3 s or 10 min.
Bursts of requests woke 24 databases. Each write appended a numbered row with a random value, and a trigger stored an incompressible marker of the database.
Each read returned the last row and three sums. Clients used pipelines, both transaction modes, and `@libsql/client` over HTTP and WebSocket.
A proxy delayed manifest PUTs, lost their replies, or delivered them after a reset. The final state was read after killing all nodes, without any cache.

| Promise | Checked by |
|---|---|
| `durability`, `single-writer`, `prefix`, `at-most-once`, `no-effect`, `integrity` | Each response against the final rows, and `integrity_check` |
| `linearizability`, `bounded-staleness`, `min-token`, `session`, `token-order` | The order of requests on one clock |
| `revocation`, `lifecycle` | Requests with earlier tokens, and six names that were deleted or purged and then reused |
| A `PATCH` holds from its response. | A write that must meet or miss the new `max_size_bytes` |
| `error-contract`, `progress` | Each status, every crash, and the end of all jobs |
| Erasure | A search of all cache files and buckets for the markers of purged databases |
| The cache is never the authority. | Files flipped, truncated, shuffled, emptied or replaced by earlier ones while the node ran. While it was down, also a peer's or another cluster's directory. |

| Run | Requests | Acknowledged writes | Faults | Inline commits | Purges |
|---|---|---|---|---|---|
| Kills, pauses, drains, slow links, changed caches | 9,650 | 3,647 | 37 | 759 | 12 |
| With a rolling upgrade from f749712 | 10,300 | 3,876 | 41 | 178 | 15 |
| On MinIO, without tokens | 7,622 | 3,162 | 32 | 822 | 17 |
| With a store that takes 0.6 or 1.2 s | 23,005 | 4,341 | 36 | 188 | 11 |
| With whole regions paused | 17,902 | 3,568 | 59 | 276 | 13 |
| On the `faulty` profile, without retained claims | 16,917 | 2,791 | 37 | 643 | 7 |
| Commits of up to 1.5 MB and requests of 2.5 MB, in 320 MiB | 7,791 | 1,568 | 17 | 203 | 5 |
| With the repeated manifest GETs of 9675b1bf, without retained claims | 17,974 | 3,353 | 32 | 894 | 14 |

No run had a violation or a crash. Together they had 10,004 verified and 703 outdated cached manifests, 7,757 resumed claims, 23,295 replica reads, 301 revocations,
16 resignations and 162 changes of a cache directory. About 14,000 of the requests got no response, as when their node was down.

**The checker can fail.** It rejected 11 mutations of a real record, one for each of 11 guarantees. A proxy that acknowledged some manifest PUTs without storing them gave 524 violations.
The search for markers found those of unpurged databases on disks, in `cache_store` and in the buckets.
A first run reported 119 false violations: the checker expected consecutive rowids, but `BEGIN CONCURRENT` reserves them.

Three more scripts:

- **Outdated state.** 33 forms of request met an outdated cached manifest or a deposed retained claim, after a write, a reuse of the name, or a revocation. Two of the 198 cases gave the third find.
- **Large databases.** 8,783 reads of a 200 MB and a 2 GB database and their forks equalled plain SQLite's, while cache files and objects of `cache_store` were damaged and nodes killed. `integrity_check` passed on both forks. Altered expectations were reported.
- **Unusable directories.** Seven changes of an unprivileged node's `cache_dir` or its size, while it ran and while it was down, gave right answers or the documented refusal to start. A read-only directory keeps a purge pending.
  A purge does not reach a directory that the node no longer uses, as with `cache_bytes = 0`. The documentation now says so.

Not covered: hidden pauses on real processes, stalled and full disks, S3 Express, other drivers, restores and fleet jobs, and the brief's three failures at its numbers.
Row prediction ran only within those reads. The new `integrity_check` was read, and run only on intact databases.

## Changed tests

| Change | Weaker? |
|---|---|
| No hidden pause in the simulation's seeds with drivers (7e8495c8) | Yes, but rightly: the guarantees exclude reads without a time. That quarter of the seeds also no longer checks writes after such a pause. |
| `hidden_pause.pml`, `MAX_TIME` 6 to 5 | One tick shorter, with more behaviours and three more rules. With 6 it also passes: 68,614,927 states in 106 s. |
| `TailMemory.PressureStartsFewFlushesWhileTheyStall` | Yes: it had no limit for the first flush, and passed if flushes reserved nothing. Both are asserted now. It still trusts the node's count of bytes, because stalled flushes now take turns. |
| `HiddenPause.ProbeOfAReplicaIsAnsweredAfterANewLease` | No. A later proof may now serve the bound of 400 ms, and the test requires the wait for it. |
| `Collection.ScanRateIsFixedAndSleepingDatabasesGetNoWrite`, 100 s to 400 s | Slightly: the same rate over a longer time allows a longer burst. |
| Tests and purge scripts that disable inline tails or wake with a read | No. They keep testing the log, `UnknownClaim.*` and `InlineTail.*` have the new path, and the simulation combines it with relocations and `stream_per_database`. |
| `MemoryPools.*` without the store profile's stalls of 2 s | Slightly. Such a stall exceeds their limit of 1 s by itself. No test bounds the time of a flush that stalls beside failing ones. |
| `BEGIN UNKNOWN` in place of `BEGIN CONCURRENT` | No. Those tests need a `BEGIN` that fails to parse. |
| `HedgingTest.NarrowAndLateRoundsSendMoreAttempts` | No. It has both earlier cases with the same tolerance, and four more. |
| The collection fixture's `ownership_timeout` of 9 s | No, but only the simulation collects beside claims of 10 minutes. |
| `inherited-delta-tails-fit-limit`, retries for 180 s instead of 20 s | No. Every takeover must now succeed, and so must the setup. |
| Other scripts that left `open`, and the tests of the replaced cache and transfer limiters | No |
