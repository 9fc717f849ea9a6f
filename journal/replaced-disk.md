# Why a replaced disk read so little from its peers

## Problem

At [the whole peak](whole-peak-on-disks.md) the node that had lost its disk had 38% of the slowest 1% of the wakes. It missed its disk 2,400 times a second, and read only 590 times a second from peers.

The first guess was that the benchmark creates no second copies. It does: its set-up waits for 1,604 files for 800 forks on four nodes, and the peers served every database.

## Cause

1. The emptied node is under 50% busy, so it refills at the full write rate, with eight copies at once and replies of 1 MiB. Up to 8 MiB wait on its link: 70 ms at 1 Gbit/s.
2. A query's read from a peer waits behind them. After 50 ms its database skips that peer for 1 s, and a mean of 25 ms takes the peer out for all.
3. The copies then go to the store too, in GETs of 4 MiB, so the link stays full. A copy that waited 100 ms for its turn at the peers did the same.

The refill bought nothing meanwhile: 2.3 GB served 1% of the node's reads. Each fork counts in full there, and wakes once.
Loopback has no such queue, so `bench/peak-host` ran with each node in its own network namespace, behind a token bucket of 400 or 900 Mbit/s towards it.

## Options

| Option | Verdict |
|---|---|
| A lower `cache_write_bytes_per_second` | The right value depends on the link, and 8 MiB still arrive together. Not built. |
| A connection of their own for copies | The queue is on the link. Not built. |
| Leave the wakes on the second node | Clients choose the first, which would forward every read, and would never refill. Not built. |
| **One chunk at a time, in replies of 128 KiB, while queries read from peers** | A read waits for at most one reply, whatever the link's rate. After each chunk the copies pause for its duration times the reads' mean latency in ms, at most 1 s. |

A read that is refused because its peer seems slow counts too. Otherwise the copies would return to their full rate just when they had driven the queries to the store.

## Result

Four nodes, the store and the generator on four shared cores, `shop` at 2 GB, 3% of a region's reads and 7 wakes/s for 70 s. One node is killed, and returns empty 10 s into the measurement. The disks are in memory. Each row is one run.

| Code | Link, Mbit/s | The node's misses that a peer served | Peer errors | GETs of layers/s; MB/s | Refill, MB/s | Wake p99 in the last five windows of 10 s, ms | Cold read p99 |
|---|---|---|---|---|---|---|---|
| c6889ed0, 5% of the reads | 900 | 85% | 273 | 207; 15 | 63 | 294 to 587 | 180 |
| The same, with the cores saturated | 400 | 44% | 505 | 456; 12 | 26 | 629 to 1,527 | 495 |
| c6889ed0 | 400 | 83% | 133 | 151; 26 | 41 | 361 to 587 | 164 |
| With this and the next change | 400 | **100%** | 0 | **0** | 13 | **97 to 138** | 18 |

The second row comes closest to the peak's 25%. In simulated time, on a link of 50 MB/s, this change alone matters: the slowest of 200 lookups took 79 ms before and 5 ms after, and 40 GETs became 0.

**Cost:** a refill under queries is three times slower on that link. Without such queries it runs as before. A scan from a peer takes eight times as many requests.

## A node without CPU time took its caches for slow

A read's timeout and latency were in wall time, so they included the reader's own waits for a CPU. It then turned to the store, which takes more CPU time and is delayed as much.
Timing the read in a fiber of the node's own class had only removed the wait behind queries.

The reader now waits in steps of 5 ms and counts the steps, not the time by which each ends late. That holds for reads, for the lookup of the peers, and for `cache_store`.
Sampling the worker's scheduling delay was rejected by reasoning: it misses a thread that the kernel or the hypervisor does not run.

| GETs for 15 lookups on a node that runs once in 60 ms (simulated) | Before | After |
|---|---|---|
| With a peer's disk | 15, and a pack | 0 |
| With `cache_store` | 23 | 0 |

**Cost:** such a node notices a dead peer after ten of its own delays. A request that has timed out stays in flight for up to 500 ms more.

## Tests

`PeerCache.TheRefillOfALostDiskYieldsToTheQueriesThatReadFromAPeer`, `PeerCache.ANodeThatLacksCpuTimeKeepsReadingFromItsPeer` and `CacheStore.ANodeThatLacksCpuTimeKeepsReadingFromIt`.

## Left

A pinned fork's inventory omits the layers in its source's file. If its second copy is one snapshot behind, the peer therefore seems to lack them.

## Pins that were lost

Twice in eight runs on three nodes, the benchmark's set-up never ended: once 12% of the forks' files were missing. The forks had taken over 3 s each on a saturated store.
The notice of a pin read the manifest as background work, which a busy bucket sheds, and only garbage collection repeats it. Three further runs and a simulation showed the shedding but no loss, so this cause is inferred.
That GET now has a query's priority (`CachePolicy.APinIsAppliedAlthoughTheBucketRefusesBackgroundReadsAtThatTime`). The set-up also pins its forks once more after a minute without progress. That filled the disks of 300 forks that had been created without a pin.
