# Store connections in a fleet, and overload of one bucket

## Problem

At [the whole peak](whole-peak-on-disks.md#what-stood-in-the-way), a healthy store got 2,000 to 2,500 TLS handshakes a second for 5,000 requests, where 50 are needed. Four stores of twelve saturated and stayed so.

- Each of 1,056 workers had a pool for each bucket, and replaced its unused spares every 4 s.
- The [congestion window](store-congestion.md) assumes that a node's own bytes fill the queue. With 131 nodes none of them does: each shrinks its window, sees no gain, and accepts the latency as the store's own.
  Its minimum of 2 MiB is 2.7 s of queue for that fleet at 100 MB/s, and a node with few requests never collects the 32 samples of an interval.

The second cause is by reasoning, and the model below reproduces its effect. [The second run of the whole peak](whole-peak-on-disks.md#the-second-run) has these changes together with others.

## Connections

| Change | Test in `connection_pool_test.cc` | Without | With |
|---|---|---|---|
| Workers share idle connections (`ConnectionReserve`), and the node's peak demand replaces each worker's. A worker keeps as many idle ones as it has in use. | Four workers send in turn | One pool each | One connection |
| A spare connection to another region's bucket costs the credit of 32 responses (`ConnectThrottle`). | 160 requests in 10 bursts over 200 s | 363 handshakes | 72, for bursts that found too few |
| While connects take 500 ms longer than the fastest, every connect needs that credit, apart from 2 a second. Each fast one adds 1 to that rate. Commits are exempt. | 100 clients time out for 30 s, and the origin completes 300 handshakes | 1,246 | 301 |

Moving a connection costs two `epoll_ctl` calls and a `recv`. One worker per remote bucket would need none, but a failover or a relocation would then run on one core, so it was not built.
The home bucket's spares need no credit: a wake after a quiet period would otherwise pay for handshakes.

`wake-storm` on `shop`, 4 cores, profile `s3`, before and after 5238965d:

| Load | Before: p50 / p99 | Handshakes per wake | After: p50 / p99 | Handshakes per wake |
|---|---|---|---|---|
| 3,000 wakes at 150/s, two runs each | 80 / 268; 79 / 266 | 0.40; 0.36 | 82 / 279; 80 / 276 | 0.42; 0.31 |
| 90 wakes at 3/s | 78 / 297 | 7.2 | 84 / 281 | 2.8 |

**The storm's p99 was 10 ms higher in both pairs,** mostly in the wide rounds of W3. That may be noise. It may also be the smaller reserve, since the peak of a sum is below the sum of the peaks. We did not find out.

### Pending handshakes

The limit on slow connects in the table above was a rate, and exempted commits. It is now a limit of pending handshakes, which follows the origin's own speed: 1 after a slow connect, and one more for each fast one.
It covers the commits' client too, because it reopens a pool in a few round trips, where the rate needed seconds. One further connect a second finds an origin that has lost the pending ones, and [a slow path](bugs/core-605-slow-tls-link-limits-connects.md) ends the limit.

`FleetRecoversFromAPauseOfItsOrigin` has 40 clients, an origin that computes 700 handshakes a second, and a pause of 5 s. It counts the requests of over 200 ms among 2,000, from 10 s after the pause.

| Version | Handshakes | Slow requests |
|---|---|---|
| No limit, as in 0.4.0 | The run did not end in 200 s of real time | |
| The rate | 7,890 | 1,988 |
| The pending limit | 8,751 | 2,011 |
| **Also no spares for the demand during the limit** | 2,806 | 0 |

We had expected the limit to suffice. But the backlog of the pause counted as the peak demand, so when the limit ended, all clients opened a hundred spares at once, and that was the next pause.
We did not measure the rate together with the last change.

The scripts of `limits-501` to `limits-503` ran side by side on an idle machine of 32 cores (AMD EPYC), alternately on 77d28cda and ebb3974a, three times each.

| Script | 77d28cda | ebb3974a |
|---|---|---|
| Commits after a pause of 1 s: p50 / p99 ms, 5 to 10 s later | 5,189 to 5,716 / 8,666 to 9,646, with failures; still so at 40 s | 43 to 44 / 85 to 90, as before the pause |
| Reads beside large commits: p99 ms; failures of 601 | 9,767 to 9,838; 98 to 104 | 5 to 6; 0 |
| Small commits beside them: p50 / p99 ms | 4,815 to 12,126 / 17,212 to 18,720 | 102 to 183 / 788 to 1,732 |
| 10 nodes, TLS, a pause of 3 s: read p99 ms in seconds 10 to 15; 35 to 40 | Collapsed before the pause, with 1,597 to 3,037 connects/s | 14,019 to 15,662; 107 to 110. No failure in the windows that were printed. |
| 20 nodes, a pause of 10 s | The same, with 3,065 to 3,439 | 22,470 to 23,859; 106 to 112. Failures until second 10. |

**The handshake storm ends, but X6 is missed:** the backlog of the pause takes 10 to 15 s or more to drain, and the store spends that time on 450 to 700 handshakes a second. [A later design](store-recovery.md) replaces this limit, and changes what the shedder paces.

## Load shedding

`LoadShedder` owns the rate of a node's optional attempts on one bucket. It needs no agreement between nodes, because all of them see the same queue.

- The queueing delay is the latency above the lowest of the last 5 to 10 minutes. A large body counts by its first byte, or by what slow start and 5 MB/s do not explain. A timeout counts as 1 s.
- Above 150 ms, GETs are not hedged, except those of priority commit. The rate starts at 64 MiB/s and halves every 35 ms, to 128 KiB/s. An attempt costs its body and 16 KiB.
- It doubles at most every 2 s, and only while the delay is below 100 ms. For the home bucket these are 200 ms and 300 ms.
- Optional are background and bulk requests, retries of ranged GETs, and every ranged GET from another region.

`store_experiments shared-bucket` runs 11 local and 121 remote nodes in virtual time, behind one link of 100 MB/s. 800 replicas need half of it, and all restart at second 0.
A commit of over 2 s restarts that node's replicas and starts a log scan, which is the chain that the real run suggested. The FIFO link has an unbounded queue and also carries abandoned responses.
The model has no connections. Each row is one seed, with p50 / p99 in ms.

| Link, replicas, seconds | Without: commit | Replica reads served | With: commit | Replica reads served |
|---|---|---|---|---|
| FIFO, 800, 10 to 20 | All fail | 0 | 81% fail | 0 |
| FIFO, 800, 30 to 40 | All fail | 0 | 59 / 268 | 11% |
| FIFO, 800, 50 to 60 | All fail | 0 | 44 / 142 | 95% |
| Fair, 800, 10 to 20 | 332 / 636 | 0 | 49 / 160 | 20% |
| Fair, 800, 50 to 60 | 272 / 398 | 0 | 39 / 132 | 96% |
| FIFO, 3,200, 50 to 60 | All fail | 0 | 127 / 285 | 15% |
| Fair, 3,200, 50 to 60 | 2,175 / 2,496 | 0 | 49 / 147 | 0.3% |

`SharedBucketTest` runs a quarter of this fleet. Its four cases fail without the shedder.

### Slow or saturated

One node cannot tell a slow bucket from a queue that other nodes fill. But all nodes shed together, so a delay that does not fall between two periods of 1.5 s at the lowest rate is not due to optional requests.
Its mean is then subtracted, until the bucket's delay falls below half of it. Periods in which a fifth of the attempts time out do not count. Reads and writes have separate baselines.

| Rate that counts as low | Result |
|---|---|
| 1 MiB/s | 30 nodes at that rate still saturate the link of `SharedBucketTest`. They adopted their own queue, and the commit p50 was 287 ms against a bound of 200. |
| **256 KiB/s** | That test passes, and so do, apart from one run, the five scripts of [`core-602`](bugs/core-602-slow-bucket-is-taken-for-saturated.md). |

**Cost:** in the row "FIFO, 3,200, 50 to 60" above, commits now take 178 / 580 ms instead of 127 / 285, and their p99 was still rising. Distant nodes with one or two samples in a period sometimes adopt a real queue. The other rows are unchanged within their noise.
Marking only the reads of replicas as optional would also spare a substitute's reads the first seconds of pacing, and was not built.

### What failed

| Version | FIFO, 3,200 replicas: commit p99 | Why |
|---|---|---|
| The rate as a function of the present delay | 6,200 to 9,900, with failures | When the delay fell, all waiting attempts of all nodes started together. |
| It doubles at most every 1.5 s | 4,800 to 5,200 | Slow start's allowance hid the delay from distant nodes, whose only samples were packs. |
| Also first bytes, more weight for rare samples, jitter, and 2 s | 1,330 to 1,420 | The rate still grew until the delay caused a deep cut. |
| Smaller cuts instead | 1,550 to 1,660 | |
| Growth only below 200 ms | 560 to 630 | |
| **Growth only below 100 ms** | 290 to 410 | |

We also let a progressing download outlive its timeout, and removed that on the guess that it caused a collapse. The cause was a bug of the model, so that option is unmeasured.

### Real processes

`peak` on 12 regions of one 8-thread node each, with 1,000 reads/s. All 12 buckets are in one store on one core, which is stopped for 32 of every 40 ms during 30 s. One run each.

| Code | Handshakes/s for about 500 requests/s | PUTs/s at the end of the limit | Handshakes/s then | Requests stop failing |
|---|---|---|---|---|
| 77d28cda | 340 to 430 | 0 | 179 | Within 20 s after it |
| Sharing, credit for spares and the shedder | 80 to 180 | 2 | 154 | The same |
| Also the limit on slow connects | 90 to 130 | 0 | 128 | The same |

**This shows fewer handshakes, and no gain under the limit.** A fifth of a core completes about 130 handshakes a second, and the 144 clients may still open 2 a second each, besides those of commits.
The old code also recovers at this size, so only the model shows a collapse that outlasts its cause. The first row also lacks other changes, among them fewer fetches by replicas.

## Membership

Simulated fleets of one-thread nodes in 12 regions, on one bucket. A silent node is cut off from all peers, and still writes heartbeats.

| Silent nodes of 120 | Heartbeat reads/s | GETs/s | With c0f8c5f5: reads/s | GETs/s |
|---|---|---|---|---|
| 0 | 0 | 7 | 0 | 9 |
| 1 | 272 | 465 | 122 | 134 |
| 6 | 1,764 | 3,104 | 763 | 811 |
| 24 | 5,644 | 16,919 | 3,168 | 3,487 |

Reads grow linearly with the silent nodes, but hedges and the retries after throttling tripled them. Now only their slowest tenth is hedged, and other regions read once a second instead of four times.
That can delay the verdict on a region that is partitioned and then fails as a whole, by up to 0.75 s.

240 simulated nodes that start at once were all active and quiet within 25 s: 12 GETs and 531 PUTs a second, and 318 peer connections per node. At first they made 18,000 GETs a second, for 5,800 reads of each other's heartbeats.
240 real processes were not run, and the connections are not bounded: under load each worker can connect to each node.

Four pauses of 1 s of one idle node of three, with 4 threads each, open 62 store connections within 16 s, against 95 at 77d28cda. The log is then scanned only once, since a scan is kept for 30 s.
With 32 s between the pauses there are four scans. They opened 650 in 128 s, and 325 since bulk requests leave no spares. An undisturbed cluster opens 104 in that time, so **the pauses cost about 220, where 200 are allowed.**

## Overload of a node

Whether served reads fall when an overload doubles is **not settled.** `overload --seconds 15` ran once with factor 3 and once with 6, on 2 cores of a contended host.
The capacity before the overload was 26,400 and 14,300 reads/s, so both runs offered about 80,000. They served 7,300 and 7,700, which is 36% and 60% of the mean capacity, where X2 asks for 85%.
We did not separate the host's share of that from the node's.

## Open

- Nothing limits a burst before its first slow response. The FIFO model queues 8 s of packs in one second, and needs 30 s to recover.
- A lasting overload on the fair link leaves few replicas open: each needs two packs within 5 s, and a node's rate is spread over all that wait.
- A region's own first attempts are limited only by their congestion windows.
