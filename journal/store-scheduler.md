# The store scheduler under overload

## Problem

Nodes share one rate limit and do not talk to each other about it. The store refuses excess requests
without regard to priority, so a commit keeps its latency only if the whole fleet keeps the share of
503s small. And a wake is useful only when all of its 4 to 103 GETs succeed, so dropping requests at
random, or queueing them until their deadline, can keep the store busy while few wakes finish.

## Method

`store_experiments throttling` runs the workload of [hedging.md](hedging.md) in virtual time with one seed: 24 nodes,
2,000 commit PUTs/s, one claim and two flush PUTs per wake, and 10 s deadlines. A refused prefetch is
read on demand, one block at a time. Refused wakes are not retried. Goodput counts the GETs of wakes that
finished, against a limit of 5,500/s; it can exceed that, because wakes still finish after arrivals stop.
Latencies are p50 / p99 in ms, of successful requests.

## The controller

Reads and writes each have a concurrency limit. Commits are exempt, but their 503s count.
A 503 subtracts 1, and a response adds 0.015 + 0.1 / limit, so the limit settles where 1.5% to 3% of
attempts are refused. When 503s exceed 12% of recent attempts, the limit drops to the number in flight.
We did not run the usual halving on each 503. By estimate, the 1% of random 503s on `faulty` would
hold such a limit near 12, which is less than one prefetch round.

Apart from a [grace period](#throttling-caused-by-hedges), the controller was not changed after the first run. Everything else that failed was in the queue before it.

## First version: two collapses

It refused new tenants when the queue held 16 round trips of requests, and an attempt ended at its caller's deadline. In 60 s on `throttled`:

| Load | Commit | Goodput | PUTs sent per second (limit 3,500) |
|---|---|---|---|
| 640 mixed wakes/s | 43 / 179 | **2,012** | 4,294 |
| 2,750 lookups/s | 93 / **5,249** | 5,655 | **13,075** |

**A concurrency limit stops limiting the rate when attempts expire.** A request left the queue just
before its deadline, was sent, timed out at once and passed its permit to the next. An attempt now
keeps its permit until the response or its own timeout. A request also waits for at most half of its
remaining time, so that fewer attempts are sent for callers about to give up.

**Shedding prefetches makes wakes long.** A join becomes 100 serial reads that each cross the queue, so a
queue of half a second makes it miss its deadline after it has used most of its GETs. With round-robin
service, the wait depends on the number of waiting tenants, so admission now counts those.

All rows have the first fix, and run for 30 s:

| New tenants refused at this many waiting | Half-time rule | Mixed: goodput | Mixed: time to failure | Lookups: goodput | Lookups: wake | Lookups: commit | Lookups: PUT/s |
|---|---|---|---|---|---|---|---|
| never | yes | 2,862 | 9,574 / 10,000 | 1,586 | 7,613 / 9,464 | 42 / 150 | 4,781 |
| 16 × limit, at least 64 | no | 2,708 | 0 / 10,000 | 5,848 | 3,402 / 6,003 | 42 / 153 | 5,774 |
| 16 × limit, at least 64 | yes | 2,801 | 9,402 / 9,981 | 5,847 | 3,428 / 5,810 | 42 / 150 | 4,732 |
| 4 × limit, at least 16 | yes | 4,870 | 0 / 9,954 | 5,562 | 947 / 1,668 | 42 / 152 | 4,775 |
| 2 × limit, at least 8 | yes | 5,017 | 0 / 9,964 | 5,525 | 544 / 1,004 | 42 / 150 | 4,768 |
| **1 × limit, at least 8** | yes | 5,838 | 0 / 0 | 5,509 | 366 / 1,031 | 42 / 152 | 4,772 |

A tenant with an attempt in the last second is not refused, so an admitted wake finishes. At first a
flush also made its tenant active, which let most claims past admission: they took 4,673 / 5,102 ms
under the lookup load. Counting only the more urgent priorities gave 242 / 815.

## Result

30 s each, with the default options.

| Load | Commit | Claim | Wake | Wakes failed | Goodput | GETs sent per second |
|---|---|---|---|---|---|---|
| `standard`, 417 mixed/s | 40 / 134 | 40 / 134 | 106 / 251 | 0 | 10,696 | 24,026 |
| `standard`, 1,250 mixed/s | 40 / 134 | 40 / 135 | 105 / 252 | 0 | 31,713 | 71,174 |
| `faulty`, 417 mixed/s | 103 / 307 | 102 / 306 | 256 / 501 | 0 | 10,395 | 23,538 |
| `throttled`, 333 lookups/s | 40 / 133 | 40 / 134 | 109 / 174 | 0 | 2,019 | 4,621 |
| `throttled`, 200 mixed/s | 40 / 134 | 40 / 133 | 198 / 3,422 | 0.6% | 5,068 | 5,772 |
| `throttled`, 640 mixed/s | 42 / 148 | 117 / 598 | 388 / 8,879 | 64% | 5,728 | 6,152 |
| the same on 3 nodes | 41 / 138 | 48 / 170 | 362 / 7,147 | 65% | 5,762 | 6,018 |
| `throttled`, 2,750 lookups/s | 42 / 150 | 242 / 815 | 369 / 985 | 67% | 5,473 | 5,767 |

At least 99% of the failures were immediate refusals.

## CPU cost

`store_experiments overhead`, on the real runtime with a backend that returns at once (one run, shared 32-core machine):
623,000 GET/s on 1 worker, 720,000 on 2, 572,000 on 4 and 566,000 on 8. The shared state does not scale, but its
ceiling is 28 times the 20,000 GET/s that a node needs, so it is not sharded. Signing a GET takes 6 µs.

## Hot partitions

With one limit per bucket, the forks of a small template throttled one key and slowed every tenant. Each of the 16 partitions now has its own limit
before the bucket's. A 503 does not name its cause, so it is charged to a partition that returned 4 of the last 16, and otherwise to the bucket.
Limits per partition alone would not do: by estimate, their floors on 24 nodes exceed the whole rate of `throttled`.

`store_experiments partitions`: three nodes, 200 ordinary wakes/s, and 640 wakes/s that read one object, for 30 s.

| Version | Ordinary wakes | Failed, of 6,000 | Hot wakes done |
|---|---|---|---|
| Limit per bucket | 306 / 7,480 | 3,766 | 7,217 |
| Limit per partition | 118 / 810 | 1,191 | 7,377 |
| Only the readers of the hot key are refused | 131 / 754 | 0 | 7,157 |
| **Other keys bypass the partition's limit** | 109 / 299 | 1 | 6,837 |
| No hot wakes | 104 / 253 | 0 | |

A partition is too coarse, because a wake of 26 GETs usually touches it. Ignoring 503s for 150 ms after stopping the hedges gained nothing clear here and was removed, but [returned later](#throttling-caused-by-hedges).
`wake-storm` on forks of 10 MB at 417/s now has a p99 of 131, 82 and 247 ms for W1 to W3 (6,000 wakes; before: 373, 301 and 476). Wake packs changed in between too.

## Throttling caused by hedges

The forks of one database read 31 objects, which fall unevenly into the partitions. When only the hedges exceeded the fullest partition's rate, its limit fell for 5 s and wide rounds queued
behind it. Since `b07ffad`, the first overrun of reads only stops the early hedges, and 503s are ignored for 150 ms. The limit falls if the overrun outlasts that.

`store_experiments few-objects`, on `78cc433` with and without the commit. Without hedges, 417 wakes/s use 85% of that partition's rate.

| Wakes/s | Seed | Without: wake | Failed | **With:** wake | Failed |
|---|---|---|---|---|---|
| 300 | 1 | 118 / 1,109 | 88 | 118 / 364 | 0 |
| 300 | 2 | 117 / 639 | 0 | 118 / 369 | 0 |
| 417 | 1 | 127 / 1,300 | 149 | 129 / 549 | 0 |
| 417 | 2 | 130 / 1,117 | 38 | 129 / 445 | 0 |

The GET rate is within 4%. Beside 640 hot wakes/s on three nodes, ordinary wakes are unchanged: 109 / 295 without and 110 / 300 with.

## Narrow rounds on a busy worker

A store request passes through five fibers, and waited at each for all the worker's ready fibers. A saturated worker also stopped the early hedges of single GETs, which are cheap. Since `28f8ca2`
those fibers run first (`PrioritizeFibers`), and saturation stops early hedges only while a database has over 16 GETs pending. The two parts were not measured separately.

Two simultaneous pairs of 800 wakes at 100/s on a node with one thread, about two thirds busy, on `78cc433` with and without the commit:

| | W1 | W3 | CPU ms per wake |
|---|---|---|---|
| Without | 68 / 170, 65 / 121 | 123 / 247, 100 / 199 | 7.0, 6.3 |
| **With** | 66 / 144, 66 / 104 | 115 / 227, 104 / 211 | 7.0, 6.4 |

W1's p99 is lower in both pairs, but it rests on about 240 samples on a shared machine, so this is weak evidence. A fully saturated worker was not measured again.

## Open

- A hot key at two thirds of its partition's rate still gives its own wakes a p99 of 2 to 3 s in the model.
- Near the limit, joins take seconds because their prefetches are shed. The model's prefetches are all
  useful, so shedding saves nothing there; how much it saves with real overfetch is not measured.
- Admission has since moved to the start of a wake, and permits also count bytes: [store-congestion.md](store-congestion.md).
