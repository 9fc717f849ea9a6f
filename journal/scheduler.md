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

## Confining the isolated threads

The generator used to send the noise from the thread that measured. Beside 20 MB messages it was 669 ms late at p99 in a run of `6e4964c`, which also refused 4,800 requests of other tenants.
With a thread for each, and the new [admission of wakes and writes](wake-admission.md), it is 1 ms late.
Cells are the read p99 in ms alone and beside 600 connections of `cte`, on one VM with a 250 Hz kernel. Each pair is one run. The first group is an earlier commit.

| Isolated threads | Alone / beside | Heavy queries answered |
|---|---|---|
| Nice 10, partly under `perf` | 2.1 / 11.1 | |
| Also `SCHED_BATCH`, and `sched_yield()` after each slice | 3.1 / 17.8 | |
| `SCHED_IDLE` | 1.1 / 2.8 | |
| | | |
| Nice 10 | 3.9 / 10.3; 1.0 / 4.0; 1.8 / 6.9 | 2,200; 2,519; 2,298 |
| Nice 19 | 1.1 / 3.8 | 2,505 |
| `SCHED_IDLE` | 0.9 / 1.5 | 2,382 |
| Nice 10 on 3 of 4 CPUs | 1.3 / 17.2; 1.0 / 4.4 | 2,280; 2,494 |
| **Nice 10 on 2 of 4 CPUs** | 0.9 / 1.8; 0.9 / 1.6; 2.0 / 4.1 | 2,203; 2,268; 2,049 |

`SCHED_IDLE` is as good and costs the heavy tenant nothing, but other busy processes starve it, and an unprivileged thread cannot leave it. Affinity can be
changed at any time, so it applies only while several databases have steady reads. Beside scans and bulk writes it gave 2.3 / 3.1 instead of 1.0 / 3.7, and a commit p99 of 97 instead of 169 ms,
for 40% fewer scans.

It does not help in two cases: 60 cold databases (2.8 / 25.9, against 2.6 / 27.5) and 64 memory-heavy ones under 1 GiB (2.0 / 39.7, against 1.6 / 42.3). Under 0.7% of those reads missed the cache.
Samples within the shared workers' time slices of over 5 ms show waits for a futex, which we take for the cache's shard locks, and for the kernel's lock of the memory map, for example to create an instance.
No other tenant was refused in the runs with confinement.

The log writer now passes an isolated database's confirmations to a low-priority worker, so it waits for none of that database's locks. That gain was not measured by itself.

## The cost of a refusal

`wrk` with 128 connections against one thread, on a loaded machine: a warm read took 11.1 µs of user and 9.5 of system time, and a refusal 5.2 and 9.8.
The mean request of `overload` takes about 115 µs. At 3 times the capacity, clients wait for their connections, so only 1,900 requests a second were refused, for an estimated 1.4% of two cores.
Refusing before the body is decoded would save about 2 µs, or 0.2% of the goodput, so it was not built.

Goodput in 30 s runs of `overload` was 85% on `6e4964c`, and 121%, 119% and 97% on `d11a1ad`. The capacities before and after one run differed by up to 27%, so values above 100% are noise.
After [a fix of the cache](warm-connection.md#a-missed-page-was-read-twice) it was 102% and 72%, on VMs whose capacity fell by 19% and 39% during the run; their read p99 afterwards was 10 and 2.4 times normal.
Four 60 s runs of that code gave 96%, 93%, 80% and 102%. Their admitted commits and wakes stayed within 1.2 times normal, and the read p99 afterwards was normal. No change aimed at the goodput, and the runs show no clear gain.

## Open

- The two cases above need locks that isolated threads do not share, and instances that are created without changing the memory map.
- The log writer still shares its own mutex with isolated threads, for the time that they queue a record.
