# Recovery of a paused or saturated store

## Problem

The invariant: the bytes, requests and handshakes that a node spends on a unit of work do not grow with the store's latency, and beyond capacity it refuses work before attempting it.
On c6889ed0 the handshake storm after a pause [ended, but slowly](store-overload.md#pending-handshakes). Two more feedback loops, in the baselines and the retries, came only from reading the code.

All models run the production scheduler in virtual time, with one seed per row. Latencies are p50 / p99 in ms. Real runs had 4 cores of a machine that others kept fully busy, and each ran once.

## Handshakes

`store_experiments tls-triggers` adds the real S3 client and pools. The store has one FIFO queue, in which a request takes 0.25 ms and a handshake 1.5 ms, and it closes a connection after 100 requests. It is half utilized.
On c6889ed0, **ten nodes had not recovered 25 s after a pause of 1 s.** The model is harsher than the real store, whose cost per request falls under load.

| Change | Reason |
|---|---|
| A request that times out keeps its connection, which discards the late response. | A pause closed every connection. |
| A connect may take 15 s instead of 3. | The store computed handshakes that their clients had abandoned. It also fixes [`core-622`](bugs/core-622-slow-tls-handshake-stops-reads.md). |
| While two connects are 50 ms late, only probes start. | The first 500 ms of a pause started a connect for every waiter. |
| After a connect that was 500 ms late, each one needs 64 responses, apart from a rate that starts at 0.25/s and doubles each second. | Only a price in responses bounds the handshakes' share for any number of clients. |
| No attempt is sent after its caller's deadline. | Up to half of the attempts after a pause completed no request. |
| The shedder no longer paces retries. | After a pause every read is a retry, and got 8 a second. |
| While many databases wait for the window, a read of pages waits at most 4 s. | A half-utilized store needs 10 s for the backlog of 10 s even without any overhead, so X6 needs refusals. |

Seconds until no request fails and each second's p99 is at most twice the normal one; then the handshakes. "20" means not within the run.

| Nodes, local + remote | Trigger | **Now** | Refused or failed | With the old throttle | Without kept connections | Without the wait of 4 s |
|---|---|---|---|---|---|---|
| 1 + 0 | A pause of 10 s | 7; 611 | 10,024 | 13; 3,928 | 15; 1,030 | 11; 688 |
| 10 + 0 | A pause of 1 s | 2; 602 | 0 | 20; 8,345 | 5; 624 | 2; 602 |
| 10 + 0 | A pause of 3 s | 5; 655 | 0 | 19; 5,867 | 7; 701 | 5; 655 |
| 10 + 0 | A pause of 10 s | 7; 793 | 10,862 | 15; 4,996 | 10; 897 | 13; 916 |
| 10 + 0 | 5 times the load for 3 s | 8; 1,108 | 7,422 | 20; 11,899 | 8; 1,108 | 13; 1,189 |
| 60 + 0 | A pause of 1 s | 4; 1,131 | 0 | 20; 8,660 | 5; 1,202 | 4; 1,131 |
| 60 + 0 | A pause of 3 s | 6; 1,298 | 4 | 20; 8,780 | 7; 1,340 | 6; 1,297 |
| 60 + 0 | A pause of 10 s | 10; 1,546 | 10,104 | 20; 9,609 | 10; 1,724 | 15; 1,655 |
| 60 + 0 | 5 times the load for 3 s | 11; 1,932 | 8,656 | 20; 12,326 | 12; 2,056 | 16; 2,033 |
| 11 + 121 | A pause of 1 s | 3; 989 | 0 | 20; 11,394 | 3; 992 | 3; 989 |
| 11 + 121 | A pause of 3 s | 6; 1,144 | 0 | 20; 11,437 | 5; 1,197 | 6; 1,144 |
| 11 + 121 | A pause of 10 s | 8; 1,487 | 11,935 | 20; 10,234 | 9; 1,676 | 15; 1,654 |
| 11 + 121 | 5 times the load for 3 s | 9; 2,030 | 12,171 | 20; 14,473 | 15; 2,318 | 16; 2,162 |

The last column is a real trade-off: in these rows it fails at most 2,808 requests of 60,000, and misses X6 by up to 6 s. With the old congestion window the wait of 4 s seldom applies, and the results are as in that column.

Real processes, with the load of `handshakes-end-after-store-pause.manual.js` and windows of 2 s:

| Nodes, reads/s, trigger | c6889ed0 | Now |
|---|---|---|
| 20, 1,800, a pause of 10 s | Read p99 of 25 s after 14 s; 503s for 12 s; up to 889 connects/s | Within twice the normal p99 after 2 s; 1,631 reads got 429; up to 56 connects/s |
| 3, 3,000, a pause of 6 s | 10 s; 197 reads got 429; up to 693 connects/s | 4 s; no error; up to 56 connects/s |
| 10, 1,800, the store runs for 40 of every 200 ms | **No read succeeds** for the first 12 s. Over a minute, 9% do. | 1,500 to 2,000 reads/s, and 0.3% get 429. No write fails. |
| A node starts meanwhile ([K15](bugs/K15-slow-start-beside-saturated-store.md)) | Not ready after 40 s | Ready after 10 s |

The normal p99 of the first row was itself 430 to 520 ms, since 20 nodes shared 3 cores. The generator keeps at most 15,000 reads pending, and does not send the others. These runs had a wait of 5 s in place of 4.

### What failed

| Version | Result | Why |
|---|---|---|
| Kept connections, and a pending limit that doubles while connects are fast | 60 nodes did not recover from 3 s, with 300 handshakes a second | A client with a backlog opens a connection for each waiter, and they are idle a moment later. |
| Also an interval in proportion to the last connect's delay | The same | |
| A price of 32 responses | 12 to 13 s after a pause of 10 s | Handshakes took a fifth of the store. |
| Any steady delay becomes the baseline after 2 s | 24 s after a burst, against 13 | A standing queue is steady too. Now only a delay of over 500 ms is adopted. |

## Baselines that adopt a queue: confirmed

**The congestion window.** In `store_experiments shared-link` the nodes share one link that carries 150 wakes/s, or 3,900 GETs/s. The rows follow 30 s at 450 wakes/s. Four nodes suffice for a collapse, and it outlasts the overload.

| Nodes, link, wakes/s | c6889ed0: commit | Useful GETs/s | Now: commit | Useful GETs/s |
|---|---|---|---|---|
| 1, FIFO, 450 | 65 / 183 | 3865 | 66 / 182 | 3854 |
| 1, FIFO, 100 | 45 / 149 | 2448 | 48 / 193 | 2646 |
| 4, FIFO, 450 | 1582 / 2571 | 2881 | 150 / 289 | 3961 |
| 4, FIFO, 100 | 1036 / 1430 | 2302 | 62 / 205 | 2512 |
| 11, FIFO, 450 | 4119 / 4817 | 343 | 164 / 310 | 3990 |
| 11, FIFO, 100 | 2257 / 3420 | 1471 | 70 / 231 | 2432 |
| 11, Fair, 450 | 80 / 195 | 2553 | 72 / 177 | 3665 |
| 11, Fair, 100 | 85 / 202 | 2243 | 48 / 143 | 2063 |
| 40, FIFO, 450 | 3660 / 5636 | 242 | 478 / 640 | 3966 |
| 40, FIFO, 100 | 2707 / 3970 | 1436 | 308 / 594 | 2371 |

A node that shrinks its window sees no gain while the others keep theirs, so it adopted the latency, and then raised it for them. Each step below includes the earlier ones, on 11 nodes and a FIFO link at 450 wakes/s:

| Version | Commit p50 | Useful GETs/s |
|---|---|---|
| c6889ed0, overloaded from its start | 4,707 | 405 |
| The baseline rises by at most 50 ms, unless latency stays high for 3 s at the smallest window | 1,171 | 3,819 |
| That window is 512 KiB instead of 2 MiB; 4 very slow samples end an interval; the target is at most 100 ms above the baseline; timeouts halve the window | 507 | 4,086 |
| An idle restart keeps the verified baseline | 507 | 4,070 |
| Early hedges stay off above the former target, and the run begins with 5 s of light load | 154 | 4,034 |

The third row took the fair link from 6,043 timeouts to 1,502. Its changes were not measured separately, except that 1 MiB gave 644 ms. The fourth row shows no gain, and is kept by reasoning.
The last row changes the workload too: nodes that all start in a queue have never seen the idle latency, and keep 500 ms.

**The shedder.** With 33 nodes and replicas that need twice a FIFO link, the commit p50 rose from 140 ms to 5,965 after 240 s, with failures. Distant nodes adopted peaks of the queue from one or two samples.

| Change, each alone | Commit p50 in the last 100 s |
|---|---|
| Periods of 4 s | 442 to 2,988 |
| The adopted delay expires each minute, on all nodes at once | 91 to 218 |
| **It follows any lower period** | 116 to 175 |
| **A period needs 4 samples** | 130 to 214 |
| Both of the last two | 129 to 167 |

**`AdaptiveLimit`: refuted.** It reacts only to 503s, and has no baseline. `FleetTest.CommitsAndGoodputSurviveThreefoldOverload` has 24 nodes on one throttled bucket, which get over 85% of its rate.

## Retries: refuted for latency, confirmed for errors

One query for a sleeping database needs a manifest and two packs. Its GETs of them on c6889ed0, in a simulated node:

| The store | Manifest | Packs |
|---|---|---|
| Is 600 ms slower | 3 | 6 |
| Is 3 s slower | 6 | 13 |
| Never answers | 10 | 12 |
| Answers 503 | 74 | 25 |
| Answers 500 | 158 | 28 |

**The four layers do not multiply.** The innermost retries until the deadline, timeouts double, queries share a resolution, and the router never retries a 429. With every PUT stalled, a write caused at most 5 GETs of the manifest, and 2 of packs.
So we did not pass a budget through the router, and a fault that fails resolutions quickly without the store's help was not found.

But an empty budget only delayed a retry by 500 ms, and each retry had its early hedges. Now retries have none, and without a budget a node sends 100 a second per bucket and direction, until any retry is answered.
1,000 requests in an outage of 10 s made 20,589 attempts, and now under 2,500. They still all finish within 1 s of its end. A PUT that waits for its retry stays undecided, and ends with an unknown outcome.

## What the shedder paces

It paced every ranged GET from another region, which included [a substitute's own reads](bugs/core-602-slow-bucket-is-taken-for-saturated.md). Now those are prefetches, which is how a replica warms, and a replica's packs.

It also took the node's own delays for the bucket's. The kernel knows when a response arrived (`TCP_INFO`), so that time is now subtracted for the shedder, the window and the connects. It covers run queues, the operating system's scheduler and stopped processes.
It costs two system calls for a request of over 100 ms. With a node that was stopped for 300 of every 330 ms, 63 attempts were shed and 7 packs not written in 20 s, and now none.
A delay before the kernel, such as that of a tunnel in the same VM, still counts.

## Probes and heartbeat reads after a pause

Two cases of the simulation's `OverloadTest` failed with these changes, and also failed for some seeds with the old window and shedder. Both had a loop of their own.

| Case | Cause | Fix | p99 from 10 s after the pause |
|---|---|---|---|
| `CpuPause10s` | A fast attempt renewed an impairment in `StoreMonitor`, so the probes of the store's path, which doubled its load, ran for over 12 s. | Only a bad attempt renews it. | Wakes: 197 to 260 for three seeds, then 106 to 122 |
| `TwelveRegionsPause3s` | Other regions read the late heartbeats, with hedges, which took half of a small store. | While the shedder is active, no GET from another region is hedged. | Commits: 645 for seed 1, then 126 to 152 for six seeds |

## Costs

- After a pause of over 4 s under load, some reads get 429 that would have succeeded late.
- A store that suddenly becomes over 150 ms slower gets 512 KiB in flight per node for 3 s, and no early hedges for up to 10 minutes.
- For 8 s after a very slow handshake, a quiet node opens few connections, so a wake's wide rounds take longer.
- A PUT that has timed out can reach the store up to 15 s later than before, since its connection is not reset. The protocol allows any delay.
- On a healthy store we found none. `wake-storm` with profile `s3`, 1,000 wakes at 60/s beside 100 commits/s, alternately: wakes took 68 / 253 and 79 / 310 before, and 70 / 280 and 67 / 248 after. Commits took 46 / 89 and 50 / 105, against 48 / 99 and 46 / 101.

## Open

- 60 nodes need 11 s after five times the load. Forty nodes on one link keep a queue of 0.3 to 0.5 s, also at two thirds of its capacity.
- Windows are not fair between nodes: in a lasting overload the slowest 1% of wakes take 8 s.
- Twelve regions of real processes were not run.
