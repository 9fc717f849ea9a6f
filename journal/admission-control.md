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

## Queries

Pacing wakes did not stop the [collapse of the full peak](full-peak.md). A worker ran every ready request before it polled again, so with thousands of
connections one pass took hundreds of milliseconds. A point read needs one pass. A commit, a heartbeat, a store response or a health check needs
several, so exactly those timed out. Refusing reads would save little, because a refusal costs nearly as much as a point read.

The worker therefore starts new queries for 2 ms per pass, from a queue that serves databases round-robin. A waiting HTTP request holds its connection,
which also stops that client from sending more. Below, one node on 2 cores gets `peak` at 2 to 3 times its capacity, beside builds (load average
about 58). Clients queue for up to 10 s, so read latency says nothing here. Each row is one run.

| Offered per second | Version | `/readyz`, ms | Wake p50, ms | Wakes failed | Commit wait, ms | Reads/s | Writes/s |
|---|---|---|---|---|---|---|---|
| 13 wakes, 47 k reads, 1,250 writes | No queue | 275 to 359 | 7,919 | 23% | 517 | 31.0 k | 1,219 |
| | Queue | 29 to 39 | 386 | 0 | 82 | 22.6 k | 1,197 |
| 26 wakes, 94 k reads, 2,500 writes, after the read path's tuning | Queue | 25 to 28 | 814 | 6% | 68 | 26.4 k | 1,843 |
| | The slice shrinks when passes exceed 10 ms | 24 to 46 | 721 | 4% | 66 | 32.1 k | 1,907 |
| | Also, all wakes share one turn per round, for 250 ms | 11 to 30 | over 10,000 | 53%, 72% | 60, 49 | 48.5 k, 38.0 k | 1,892, 1,574 |

The queue costs read throughput: it serves more wakes, and a queued request resumes on a cold stack. The last row has two runs. It protects the awake
databases at the expense of the sleeping ones, the wrong priority for this product. The chosen form gives each wake its own turn, and refuses it only if
one round exceeds 250 ms. That form ran only in the full peak, not by itself.

The shrinking slice is for queries whose work comes after a cache miss. With a 2 GiB limit and 4 times the capacity, it lowered the peak RSS from
2,006 to 1,455 MiB and the changes of health from 8 to 2.

A failover showed two more defects. Every request of a database queued for its own wake permit, and 28,000 were refused in 10 s; a wake is now admitted
once. An overloaded node also refused the wakes that it could have passed to an idle neighbour: 19,582 refusals against 209 passed on.

One wrong guess: `top -H` showed one worker at 100% and seven at 50%, and connection migration was planned. That line is the whole process's total.

## Where a wake is admitted

Admission ran before the manifest read, so it had to guess what the request was. Directed tests showed three wrong guesses at 92% of the memory limit.
The node refused the takeover of a database without log records, and a query for another region's primary. It also woke, without admission, a database
that its assignee had not claimed. `LocatePrimary` now enforces admission, and only if the manifest has no owner and this node wakes the database.

| Option | Assessment (only the last was built) |
|---|---|
| Request admission after the manifest read | Either the packs start a round later, or each refusal downloads megabytes. |
| Request it before, and apply the result later | A takeover waits up to 750 ms for a permit that it does not need. |
| **Request it during the read, and fetch the packs once it is granted** | No added round. A refusal costs one manifest GET. |

The earlier guesses now only decide whether to prefetch. An overloaded store is the exception: it still refuses a likely wake before any request,
because the manifest reads of refused wakes would keep it overloaded. So it can still refuse a takeover that the log scan did not predict.

A wake that waited for its permit already has its manifest, so it holds the permit for one round less. The pacer's test then saw no refusal, because its
databases were empty. They now have a table to read, and the assertions are unchanged. The new timing also exposed an older race: a sleep request did
nothing while a wake's claim was in flight. It now asks the node that placement selects.

`failover` with 3 nodes of 2 threads on 8 cores, 200 databases of 50 MB and 500 commits/s per node:

| Fault | Runs | Client errors | Recovery p50 / p99, s |
|---|---|---|---|
| Rolling restart, 1% interactive | 3 | 0 in each, of about 67,000 writes | |
| Kill | 1 | 129 | 2.46 / 2.56 |
| Pause | 1 | 101 | 3.36 / 3.47 |

## Descriptors

In the third full peak, `accept` failed twice on a node with a limit of 20,000 descriptors. No descriptor listing of that moment exists, so the
cause is inferred from the code. Only the first two rows were counted.

| Use | Bound in that run | Share of the limit now |
|---|---|---|
| Client connections | 13,333 | 2/3 |
| Store connections | 3,500, whatever the limit | 1/5 |
| Clients that are being sent a 503 | 1,024 | 1/32 |
| Closed sockets, which discard input for up to 2 s after they have left every count | None | 1/32; further ones close at once |
| Accepted connections that wait for a busy worker | None | 1/64; further ones stay in the backlog |
| Peers | 368: 23 peers, 8 workers, both directions | The remaining 5% |
| Connections of commits and heartbeats; spill files | Only their users' concurrency | The same 5% |

The bounded rows sum to 18,225, so about 900 closes per second towards slow peers exhaust the rest (an estimate). In tests with a limit of 640,
200 connections held 200 descriptors in each of the two unbounded states, and now hold at most 32.

## Open

- **A cache that is too small still thrashes.** In the 2 GiB run, 13,000 connections and their requests squeezed the cache to 256 MiB, below the awake
  databases' working set, and under 5% of the reads were served. Connections are now bounded by the memory limit too, but that run was not repeated.
- Large transfers and messages between nodes are bounded by count and size, but reserve no memory.
