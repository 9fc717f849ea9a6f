# Congestion control on the link to the store

## Problem

In [the full peak](full-peak.md), a node whose link saturated did not recover. The scheduler reacted only to 503s, and a full link sends none.

`store_experiments congestion` reproduces it in virtual time: one node, the wakes of [hedging.md](hedging.md), and a 200 MB/s link, which
carries 150 unhedged wakes/s. Responses pass in order (FIFO) or share the link packet by packet (fair). Neither model loses packets. Each row is one seed,
measured from a step in the load for 60 s (before) or 30 s (after). Latencies are p50 / p99 in ms. Stalls of the store cause about 60 timeouts in 30 s.

| Link, wakes/s offered | Before: wakes/s | Wake | Commit | Timeouts | After: wakes/s | Wake | Commit | Timeouts |
|---|---|---|---|---|---|---|---|---|
| FIFO, 100 | 100 | 1,199 / 2,101 | 291 / 416 | 106 | 100 | 174 / 476 | 44 / 139 | 52 |
| FIFO, 450 | **0** | | 7,036 / 9,471 | 35,868 | 155 | 311 / 1,917 | 64 / 297 | 74 |
| FIFO, 1,500 | **0** | | 7,019 / 9,922 | 34,781 | 154 | 353 / 3,889 | 65 / 477 | 59 |
| FIFO, 100 after 450 | 44 | 1,368 / 9,689 | 405 / 9,862 | 26,284 | 101 | 183 / 560 | 46 / 197 | 85 |
| Fair, 100 | 98 | 7,006 / 9,536 | 136 / 255 | 13,595 | 100 | 195 / 635 | 42 / 137 | 59 |
| Fair, 450 | **0** | | 215 / 334 | 61,236 | 153 | 645 / 3,055 | 51 / 151 | 68 |
| Fair, 100 after 450 | 88 | 7,081 / 9,843 | 153 / 289 | 36,155 | 100 | 185 / 605 | 42 / 137 | 89 |

Hedges alone filled the link at two thirds of its capacity.

## Design

- **A window of bytes in flight**, per bucket and direction. Every 100 ms it compares the median latency of small attempts with a target: 1.6 times the
  baseline, and at least 40 ms for reads and 80 ms for writes. Above 1.4 times the target, it becomes the bytes that were in flight when those attempts
  started, times target / median. By Little's law that is the right size in one step, however late the feedback is.
- **Early hedges stop** after two intervals above the target, for 2 s, doubling to 64 s if the congestion returns with them. One hedge at p90 remains.
  With the window alone, 100 wakes/s took 233 ms (FIFO) and 491 ms (fair) at p50, because hedges filled the window.
- **A wake is refused before its first request** while about one round trip of requests is queued.
- **Retries** beyond a fifth of the responses wait 500 ms. **Connections** are limited to 3,500 per node, and to 250 new ones a second per bucket after a
  burst of 4,096. Commits and heartbeats have their own pool and are exempt from all of this. These limits have tests, but their gains were not measured separately.

## What failed

**Refusing prefetches while the window is full.** At 450 wakes/s, useful GETs fell to 2,700/s of a possible 3,900, because joins became serial and
timed out. Queueing prefetches and refusing new wakes at three round trips of queue gave 3,100 to 3,400, and at one round trip 3,900.

**The model differed from the product.** It gave a wake's first round the wake's tenant. The product reads the manifest and packs before it knows the
database's id, as tenant 0. So they were never refused, all shared one round-robin queue, and the refusals hit the page misses of awake databases. Only a
real run showed it: `peak` on one node with 17 wakes/s, 10,000 reads/s and 300 writes/s, with the loopback of a network namespace limited to 30 MB/s
(`tbf`, 200 ms of queue, clients included) for the first 29 of 44 s. Other code changed between the rows.

| Version | Timed-out query GET attempts | Health changes | Mean log and heartbeat PUT | Layer GETs/s | Failed operations | Commit p50, 5 to 10 s after the limit ends |
|---|---|---|---|---|---|---|
| Before | 16,458 | 8 | 551 ms | | The run ended without a report | |
| Window, refusal by tenant | 53 | 0 | 177 ms | 2,223 | 21,749 | 8,724 ms |
| Refusal at the wake, a queue per key for tenant 0 | | | | 682 | 7,088 | 755 ms |
| Final | 312 | 0 | 184 ms | | 5,234 | 56 ms |

**Treating a busy CPU like a busy link.** The wait for a worker is part of an attempt's latency, so the window shrank without shortening it: W1's p99 in a
wake storm was 669 ms against 354 ms without the window (both with [huge pages](allocator.md)). Four times the mean scheduling delay is now subtracted, up to
200 ms, which gave 311 against 318. A mean scheduling delay over 3 ms stops only the early hedges: a saturated node of two threads then sent 14.6 attempts per wake instead of 41.
It now stops only those of [wide rounds](store-scheduler.md#narrow-rounds-on-a-busy-worker).

**A slower store looks like congestion.** The window must shrink to tell them apart. After a step from `standard` to `faulty` at 150 wakes/s, shrinking
it to the minimum refused about 150 wakes. It now stops when 2.5 times fewer bytes have not lowered the latency, which refused 30 to 100.

## Open

- In a FIFO queue a commit waits about 20 ms more at saturation, and a sudden overload builds a queue of several hundred ms once.
- Each bucket has its own window although they share a link. Client and peer traffic is not limited.
- A range is charged by its requested size, up to 512 KiB, which overstates small packs.
