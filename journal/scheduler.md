# One scheduler

## Problem

Release 0.1.0 ran all ready fibers in one FIFO order, with an admission queue, a wake pacer and a waiter limit around it. At 3 times its capacity,
a commit waited behind the reads of its own database (p99 6.9 times normal), and every step of a wake waited for a whole pass (4.0 times).
Heartbeats and the log writer shared worker 0 with SQL. The simulation replaced all of this by a fixed delay.

## Design

- A fiber has a class and a database, and its children inherit both. TLS, decompression and hedges of a miss therefore count towards their request.
- `RunQueue` is stride scheduling over classes and deficit round-robin over databases. It has no clock or thread, so the simulation runs it too,
  and its fault `slow_cpu` saturates nodes.
- A class admits a request only while fewer than 4 of its databases have started work waiting, and never for a database that has some.
- Membership, its peer connections and the log writer have their own worker and blocking pool.

| Option | Outcome |
|---|---|
| A separate class for page misses | Not built. The read class would keep admitting while the backlog of its misses grew elsewhere. |
| Refuse excess reads at once | Not built. A refusal needs the same two system calls as a warm read, about half of its cost, so 3 times the capacity would leave little. A read waits 1 s without a stack, which stops its connection. |
| The manifest read in the wake class | In the simulation 297 of 300 wakes were refused: the reads of refused wakes counted as started work. It now stays in the class of its query, and under overload a wake is refused before it. |
| A wait of 250 ms before overload is declared | It refused parts of a burst of 128 cold writes. Drivers do not retry, so it is 500 ms. |

## Overload

`NODES=1 NODE_CPUS=0-1 bench/run overload` on 8-core AMD EPYC VMs, profile `s3`: the peak's mix with 10% misses, at 3 times the closed-loop capacity for 60 s.
Clients have 4,096 connections per kind of request, and drop the arrivals that find none free. Each row is one run, with a 768 MiB cache.
Goodput counts requests, against the mean of the capacities before and after.

| Version | Goodput | Reads, commits, wakes | Commit p99 | Wake p99 | Read p99 from 5 s afterwards |
|---|---|---|---|---|---|
| 0.1.0 | 63% | 0.58, 2.4, 2.7 | 1,929 ms, 6.9 × | 2,135 ms, 4.0 × | 1.9 × |
| Reads to commits weighted 2 to 1 | 68% | 0.64, 2.4, 2.5 | 170 ms, 1.2 × | 549 ms, 2.8 × | 1.0 × |
| **16 to 5, and started work may borrow 20 ms** | 86% | 0.82, 2.3, 2.9 | 142 ms, 1.1 × | 218 ms, 1.3 × | 1.0 × |
| The same on a VM whose capacity rose by 63% during the run | 79% | 0.75, 2.0, 2.5 | 160 ms, 1.2 × | 209 ms, 1.1 × | 1.0 × |

Most of the lost reads pay for commits and wakes above their normal rate. A lower weight alone starves started commits: in 30 s runs, weights of
8 to 1, 8 to 2 and 8 to 3 gave a commit p99 of 1,686, 386 and 288 ms. Borrowing applies the weight to admissions only.

One wrong guess: those runs seemed not to recover, with 1.75 cores afterwards against 1.35 before. They had a 3 GiB cache that filled during the run.
With a cache that is full from the start, the difference vanished.

Warm point reads on 3 cores, just before and after the first version: 109,000 and 88,000 per second against 95,000 twice, so the noise hides any cost.
Their p99 at half load was 1.1 to 1.7 ms in both. In the saturated closed loop it rose from 8 to 25 ms, probably because the hottest databases now wait for the others.

## Heavy tenants

`noisy-neighbor` on 4 cores under a 2 GiB limit, 15 s per phase from 1 s after the noise starts, one run each. Cells are the other tenants' p99 of reads, commits
and wakes in ms. Alone, these are 1 to 5, about 100 and about 180.

| Cold scans and scattered reads on 60 databases | p99 | Cause that the change removed |
|---|---|---|
| 0.1.0 | 6,610; 12,583; 43,218 | |
| Classes; long programs in the background, with half of the store's permits | 62; 367; 2,231 | |
| One CPU budget for the long programs of all databases; no pack evicts itself; stacks are unmapped off the workers | 28; 195; 2,139 | 60 databases on 4 cores never reach a tenth of a core each, so few were isolated. |
| Starved requests do not shrink the store's window; a fetched pack is pinned for 400 ms | 52; 172; 3,012 | Scans evicted a pack before its first query ended, which made 3 rounds 11. The p99 did not show this gain. |
| Waiters for a store connection take turns by database | 125; 171; 388 | A manifest GET waited behind thousands of prefetches. |
| Final | 34; 133; 289 | |

Reads still miss the target of 2 times. Scans evict some of their pages, and the shared workers wait for locks and take page faults.

| Priority of the isolated threads, beside 10 slow `instr()` calls | Read p99, ms |
|---|---|
| **Nice 10** | 2.1 to 10.2 |
| Nice 19 | 3.0 to 10.0 |
| Nice 10, and a kernel time slice of 0.5 ms for the other workers | 4.9 to 15.7 |
| `SCHED_IDLE` (`isolated_niceness = 20`) | 2.2 to 2.8 |

`SCHED_IDLE` is not the default. In 3 of 6 runs of the cold case, commit p99 exceeded 600 ms and other tenants were refused. We infer that a starved thread held a lock.

## Open

- One database can still hold most client connections, which belong to no database until they carry a request.
- The log writer takes per-database mutexes that a preempted low-priority thread can hold.
