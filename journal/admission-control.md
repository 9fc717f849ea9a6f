# Admission control

## Problem

Count limits bound neither memory nor CPU: each of thousands of requests may use 256 MiB of SQLite heap, and 2,048 wakes may run at once.
Every figure below is one run on a shared 32-core machine, with its load average.

## Memory

Accounting for every allocation would miss the allocator's overhead, which was large: 1.0 GiB of cache came with 2.0 GiB of RSS. RSS alone
shows a burst too late. So usage is an RSS sample, every 20 ms, plus the reservations of requests over 1 MiB. Reserved memory counts twice once
it is resident. In the simulation a test sets the RSS, so runs replay.

| Load, with `memory_limit` | Peak RSS, MiB | Outcome | Load average |
|---|---|---|---|
| 64 tenants with large heaps, results, bodies and writes; 1 GiB | 824 | 456 refusals, none to other tenants | 20 to 29 |
| 1,250 wakes/s on 3 nodes; 2 GiB; first version, without packs | **2,253** | 64% of 20,000 wakes unanswered in 60 s | 39 to 137 |
| The same with both fixes below, with packs | 1,610 | All 10,000 answered, p99 13.8 s; commit p99 15 s | 46 to 59 |
| The same, also trimming the pools' heaps | 1,565 | 29% of wakes and 22% of commits unanswered in 60 s | 90 to 103 |

No stream was fenced in any run. The first version never put a database to sleep. It yielded after each cache shard, and we infer that on a
saturated worker it never got past the cache. `TimeSlicer` now gives such a loop half of its worker.

### VACUUM's 460 MiB

Sampling page faults showed that 73% came from decompressing blocks, mostly on the blocking pool. Each pool thread has its own heap, workers free the
blocks on eviction, and an idle thread never returns that memory. With a 256 MiB cache, RSS rose from 380 to 700 MiB when the statement moved
to the low-priority pool. Trimming only the workers' heaps did not help: under a limit of 640 MiB, `VACUUM` of 2 GB got 429. With the pools
trimmed too, it finished at about 400 MiB with a peak of 508, against a peak of 926 without pressure.

### An idle database

`WAKEDB_MEMORY_CACHE_BYTES=1GiB WAKEDB_IDLE_TIMEOUT=10m NODES=1 bench/run idle-memory --databases 1000 --idle-seconds 5` gave 742 KiB for `wide`.
For `shop` it gave -7 KiB, so the allocator's free memory hides the cost at this count. The cache must be full in both halves: a growing
cache brings 15% of overhead, which looked like 2.3 MiB per database.

## CPU

A yield lasts as long as the worker's ready work, so each wake measures one. The first controller spaced out wakes while that exceeded 5 ms.
It did not bound the wakes in progress. The second limits those, through their first query. One node with one thread, and 200 commits/s
whose normal p99 is 145 to 166 ms:

| Controller | Wakes offered | Unanswered in 60 s | Slowest wake | Commit p99, ms | Load average |
|---|---|---|---|---|---|
| None | 5,000 at 1,000/s | 69% | | 60,035; 69 failed | 39 to 137 |
| Rate | the same, simultaneously | 83% | | 6,241 | |
| Concurrency, from 16, +0.5 | 3,000 at 1,000/s | 0 | 55 s | 218 | 46 to 59 |
| None | 2,000 at 500/s | 0 | 32 s | 19,797 | 95 to 118 |
| **Concurrency, from 64, +1** | the same, simultaneously | 0 | 57 s | 438 | |

The faster growth is for wakes that wait for a takeover and use no CPU. Protecting commits cost 40% of the wake throughput here: the thread was
not kept busy, so the minimum of 8 may be too low.

## Open

- Commits do not keep their latency in the 1,250/s storm. Likely causes, not confirmed: the storm evicts their pages from a cache of 1 GiB or less,
  and a database whose requests are delayed looks idle, sleeps and must queue to wake.
- 14,000 fresh forks at 334/s on `throttled` were all answered, but with p99 4.9 s and commit p99 2.9 s, at load 46 to 59.
- Large transfers and messages between nodes reserve no memory.
