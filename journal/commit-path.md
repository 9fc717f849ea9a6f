# The commit path

## One database at 10,000 commits/s

One database reached 3,700 commits/s while its node used 1.2 of 8 cores. Each writer took a connection and then waited for the write lock,
so every transaction ran on another thread and a connection with an invalid page cache, after a thread wake-up.

Programs that hold the write lock throughout now enter a `WriteQueue` before they take a connection. Without contention the caller runs its
own program. Otherwise one fiber runs the queued programs back to back, on the connection that made the last commit.

| `standard`, insert transaction, 2,048 clients, idle 32-vCPU machine, 3 s | Commits/s | Node cores | Largest tail MiB |
|---|---|---|---|
| Lock hand-off, three runs | 3,361 to 3,728 | 1.3 | 4.8 |
| Queue and retained connection (not measured separately), one run | 12,224 | 1.8 | 7.1 |

Two more runs of the second row exceeded the 40 s allowed for the whole scenario. The cause was the benchmark's read-back, which scanned all new
orders of a customer for each of 20,000 writes. In a reproduction the load ended after 19 s, and the read-back was still running 50 s later.
The check now derives the order's primary key from the commit's LSN. A run of 300,000 commits then completed and read back 20,663 of them.

Waking each caller's worker was a quarter of the queue fiber's profile, so callers are now resumed once per 1 ms slice.
That change was not timed by itself.

### Sustained load

At a load average of 85 on 32 cores, 30 s at an offered 10,000/s reached 5,947 commits/s with a 6.8 MiB tail and no error. Page misses were not
the limit: 7 GETs for 300,000 commits. The thread of the queue fiber was: it was on a CPU 74% to 88% of the time in two profiles. Its time went
to SQLite (19%), the kernel (19%), mimalloc (14%), page checksums (7%), delta encoding (5%) and copies (4%).

Each pair below is three alternating closed-loop runs of 4 s with 2,048 clients, at the same load average. Cells are median (range).

| Change by itself | Commits/s without | Commits/s with | Node CPU µs per commit, without / with |
|---|---|---|---|
| Resume confirmed callers outside the pipeline's mutex (dropped) | 6,589 (6,566-7,287) | 7,046 (6,426-7,441) | 184 / 193 |
| `MIMALLOC_DECOMMIT_DELAY=1000` instead of 25 ms (off) | 6,561 (6,370-6,717) | 7,080 (6,735-7,161) | 192 / 172 |

The first is within the spread of the runs. The second won all three pairs, probably through fewer page faults on new page images.
It is not the default because its effect on idle RSS and on the memory limit was not measured.

| 30 s at an offered 10,000/s, one run each | Load average | Commits/s | p50 / p99 ms | Largest tail MiB | Peak RSS MiB |
|---|---|---|---|---|---|
| Default | 19 | 9,582 | 774 / 1271 | 7.91 | 586 |
| Decommit delay of 1,000 ms | 33 | 8,918 | 1791 / 3699 | 7.32 | 980 |

### A shorter serial part

A later profile of the queue's thread showed cache misses more than computation: 107 µs per commit, of which allocation took 14%, checksums 9%,
finding the previous images 7% and waking other threads 5%. It was also off its CPU 14% of the time. These changes together took a closed loop
(2,048 clients, 10 cores) from 8,600 to 10,550 commits/s:

- A commit frees the image that it replaces in the same log slot. Before, each kept all its images until its confirmation, on another thread.
- The previous page's checksum comes from its record. XXH3 uses libxxhash's AVX dispatch instead of inlined SSE2.
- Confirmed callers are woken outside the pipeline's mutex, and finished ones by a neighbouring worker.
- The rollback journal reserves its buffer once.

With the runtime's new event loop and small-block reuse as well, single runs gave 14,000 to 19,200 commits/s, depending on the VM's other load.
Each change was then removed by itself, in three alternating runs of 3 s. Cells are median (range).

| Removed | Commits/s |
|---|---|
| nothing | 14,120 (13,924-14,435) |
| freeing replaced images | 13,137 (12,169-13,561) |
| the stored checksum | 13,317 (13,217-14,182) |
| waking through another worker | 13,466 (13,080-14,919) |

Only the first is outside the spread. 30 s at an offered 10,000/s then had p50 / p99 of 56 / 135 ms and a largest tail of 6.8 MiB, on 1.6 cores.
A second run had 63 / 130 ms, but its tail once reached 15.7 MiB. The cause was not traced; flushes are not hedged, so one stalled PUT would do that.
The first 5 s still build a backlog of about 1 s: some 75 serial page misses, probably of index splits.

## A cold working set

[Optimistic writes](optimistic-writes.md) have replaced this design.

A page miss under the write lock stalls the whole queue for one GET. Now each transaction that missed lets the next 32 waiters run once on a private
connection and write set, which only fills the cache. One that misses there does the same, so this stops by itself below one miss in 32.

| 2 GB, uniform keys, nothing cached, 128 clients, one run | Commits/s | p50 ms | Node cores |
|---|---|---|---|
| `prefetch_queued_writes = false` | 33 | 3,423 | 0.15 |
| Prefetch, with runahead inside it | 942 | 135 | 2.11 |
| **Prefetch without runahead** | 817 | 155 | 1.41 |

With runahead inside, a cold database that was offered 5,000 commits/s on a million Zipfian keys built a backlog of 3.7 s in the first 5 s, and then
served that rate with 132 / 326 ms. Each prefetch opens a connection, because SQLite's cache then holds a commit that never happened. Reuse was not tried.

## `express`: 135 ms at p99

The suspects were the store's stalls and errors. The cause was elsewhere: the warm-up phase had a p99 of 27 ms, and the measurement after it 491 ms
with 25 MB/s of PUTs. All 500 databases had first written at the same time, so all held back the trim mark 3,000 slots later and flushed at once.
On `standard` those slots take 42 s, longer than the load. A takeover or deploy aligns real databases in the same way.

| One node, 500 databases, 1,670 commits/s, one run each | p50 / p99 ms |
|---|---|
| Before | 14.8 / 491 |
| Each database flushes at a random 75% to 100% of the limit; with A6 (group-commit.md) | 16.1 / 44 |
| Also an interval of half the PUT latency, at least 4 ms; the new event loop; 20 keys instead of 100. Three runs | 10.5 / 18.3 to 20.8 |

In the simulation the shorter interval alone gives 8.6 / 13.0 instead of 10.7 / 16.8 ms, for 251 instead of 126 PUT/s. It also makes 3,000 slots
pass in 12 s, so flushes add about 75 PUT/s. 24 such nodes would send 7,800 PUT/s; `min_batch_interval = 8ms` halves that.
2.3% of these commits miss a page, which is probably most of the remaining tail.

Three nodes with 1,500 databases, 100 keys and 5,000 commits/s on 12 cores gave 10.5 / 17.9 ms on `express` and 48.6 / 92.5 ms on `standard`.
One node with 100 keys later gave 10.4 / 20.8 ms, so the `express` target has no margin.

## CPU with many databases

At one node's share of the peak's wakes and writes, with few reads, the node used 1.4 cores. The profile is flat: runahead 10%, GETs 8%, socket writes 8%,
encoding and appending commits 6%, publishing them 3%, wake packs 2%, compressing segments 2%, and the flush before sleep about 3%.
No part of the commit path was worth a redesign. All of the log's work, a tenth of a core, runs on the first worker. Writing slots on random workers
was tried and reverted. It changed no latency measurably, and any worker that a long SQL operation blocks then holds a slot and closes the window for all.

## A shared stream or one per database

`log_benchmark streams PROFILE`: the real writer in the simulation, 1,700 commits/s, Zipf(1) over 500 databases, 60 virtual seconds, one seed.
Latency excludes CPU time, which was not compared. Dollars are per node and use the `standard` prices for both profiles.

| Profile | Streams | p50 / p99 ms | PUT/s | GET/s | Dollars per hour |
|---|---|---|---|---|---|
| `standard` | **shared** | 54.5 / 147.5 | 79 | 3 | 1.43 |
| `standard` | per database | 50.2 / 142.7 | 1,671 | 4,554 | 36.63 |
| `express` | **shared** | 10.6 / 16.6 | 138 | 0 | 2.49 |
| `express` | per database | 6.6 / 15.1 | 1,804 | 2,800 | 36.50 |

That was before A6. Separate streams gained 4 ms for 15 to 25 times the cost, and each needs its own lease probes. The server now has the switch
`stream_per_database`, and group-commit.md has its figures with real processes: 3.5 ms less at p50, 32 ms more at p99, 2.6 times the CPU and 22 times the dollars.

Naming each stream in the heartbeat would put a heartbeat write into every wake. Instead a database's stream shares the high half of its id with the node's
stream, which the heartbeat names. The other costs remain: a wake waits for the PUT of a trim mark, which is never deleted (G2), and a takeover writes 64 seals
per database. Segments that a stopped stream leaves behind are collected only after its node's stream has ended.
The page encodings are compared in page-deltas.md.
