# The warm read path

## Problem and roofline

Point reads over HTTP ran at 18,000 to 23,000/s per core on 8 workers, against a target of 50,000. SQLite was 13% of the profile, the kernel
41%, and no function of ours exceeded 2%. One client on one connection cost only 18 µs of CPU per read, and 512 connections 45 µs.

`bench/run roofline` sends the same request from the same client to a thread that only calls `epoll_wait`, `recv` and `send`. It serves
107,000 to 112,000/s per core alone, and 91,000 to 124,000 each when eight run at once. So loopback TCP takes 9 to 10 µs of the 20 µs budget.
In our profile, 17 of the 30 points in `send` are the softirq that delivers to the client, which a remote client would pay for itself.
System call entry is under 1%, so io_uring was not tried: it would run the same TCP code.

## Changes

An otherwise idle VM with 32 AMD EPYC vCPUs, generator on the same machine, 50 MB `shop`, 20 to 100 keys per database, closed loop for 1.2 s.
Cells are thousands of reads per second of node CPU time: median (range) of three alternating runs. Each row adds one change to the row above.

| Change | 1 worker, 64 connections | 8 workers, 1 database | 8 workers, 500 databases | 2 nodes of 4, half forwarded |
|---|---|---|---|---|
| Start | 35 (34-36) | 23 (22-23) | 19 (18-20) | 18 (17-18) |
| 1. Per-worker locks and connections | 34 (32-36) | 22 (22-24) | 18 (17-18) | 19 (18-20) |
| 2. Handler on a pooled stack | 40 (29-40) | 27 (26-28) | 23 (22-23) | 19 (18-20) |
| **3. Responses sent after the batch** | 47 (40-51) | 32 (31-34) | 25 (24-28) | 21 (21-23) |
| 4. LIFO cache over mimalloc (dropped) | 50 (44-52) | 32 (30-35) | 26 (25-27) | 22 (21-24) |
| 5. Huge pages (off) | 43 (39-55) | 36 (32-36) | 30 (28-32) | 25 (25-26) |

Row 3 was kept. At half its peak, p99 was 0.8 to 1.3 ms on 8 workers, 1.6 to 2.1 ms with forwarding and 1.5 to 5.5 ms
on one worker. The throughput target was missed: 8 workers served 229,000 to 250,000 reads/s, five times one worker.

1. The first guess was lock contention: name table, connection pool and snapshot pointer. It was wrong at these rates. `ReadMostlyMutex` and a
   connection per worker gained 5% with forwarding, where one mutex guarded all routing hints, nothing on a hot database, and lost 8% on 500.
   The suspected cause of the loss is that too many databases got eight SQLite caches, so the threshold was raised from 64 to 1,024 reads/s
   per worker. That last step has not been measured.
2. A flat profile whose cost grows with the connection count points at CPU cache misses. Each request ran on its connection's own cold stack.
   A new fiber takes the stack that the previous one released. As a side effect, a worker now does all receives before all handlers.
3. Buffering a small response until the handler returns makes sending a third stage, so kernel and SQLite code no longer alternate.
4. `operator new` was 5% of the profile. A per-thread LIFO of freed blocks gained less than the spread of the runs.
5. `MIMALLOC_LARGE_OS_PAGES=1` gains 15% on many databases, but RSS with 200 awake databases went from 380 to 778 MB. It stays a switch.

A SQLite page cache of 64 KiB instead of 2,000 KiB per connection showed no gain on 500 databases and was dropped: 19.2 (17.5-19.3) against
18.1 (15.6-19.5) thousand reads per CPU second, in three alternating runs of 2.5 s. The load average was 85 on 32 cores and the 8 workers
used only 1.2 to 2.6 cores, so a small gain would not have shown.

## Second pass: cache misses

`bench/run peak` at half a node's load cost 120 µs of node CPU per request, against 31 µs for reads of one database. The guess was that
opening connections dominates. It does not: 242 databases had 588 connections, and no function of the parser exceeded 0.3%. The profile was
a long list of first accesses to cold memory. On this VM, under load, a dependent load in a 1 GiB region takes 620 ns, or 405 ns with huge pages.

### The rig

The host was busy, and consecutive runs of one binary differed by up to 50%. Running the variants side by side, on one shared core, or in
alternating seconds gave contradictory rankings. What worked was to load all variants at once on the same two cores, and to let one run at a
time, for 80 ms, with SIGSTOP and SIGCONT. Two copies of one binary then differed by under 1%. Only cells of one block are comparable.

Each node has 2 workers and 125 forks of the 50 MB `shop`, with 64 Zipfian keys each. `wrk` keeps 128 to 160 requests in flight and checks only
their status. "Mixed" has the peak's 37 reads per commit. Cells are µs of node CPU per request, the mean of three runs. Each row adds one change.

| Change | 1 database | Mixed | Mixed, 10 reads per request |
|---|---|---|---|
| Start | 36.3 | 83.4 | 266 |
| 6. [Custom SQLite page cache](sqlite-page-cache.md) | 37.3 | 76.9 | 225 |
| 7. LIFO cache of small blocks, no lookaside | 33.8 | 71.2 | 218 |
| 8. Prefetch the connection and statement; keep encoded columns | 34.4 | 65.3 | 219 |
| 9. [Own event loop](fiber-runtime.md#replacing-asios-reactor) | 31.2 | 56.6 | 198 |
| | | | |
| Row 9 again, with other work merged | 28.6 | 57.2 | 204 |
| **10. Fewer string appends; prefetch the request** | 27.5 | 53.1 | 191 |
| Row 10 with LTO and `-fno-plt` (dropped) | 27.2 | 56.1 | 206 |
| Row 10 with huge pages | 26.4 | 45.2 | 181 |

Change 7 is change 4, which the noise had hidden. Change 8 lists the heap blocks that remain after opening a connection or compiling a
statement, so it knows nothing of SQLite's structures. Misses on those blocks still showed in the profile, and a real load of each block's first byte
gained another 4%. We guessed that the CPU drops prefetches. That was wrong: [the compiler had removed them](#third-pass-the-cost-of-a-miss).

### Result

`bench/run reads --seconds 2` on reserved cores of the busy host, in thousands of reads per second of node CPU. Each figure is one run.

| Load | Before | After | p99 at half load, after (ms) |
|---|---|---|---|
| 1 worker, 64 connections | 40, 49, 42 | 56, 54, 75 | 3.2, 1.2, 96 |
| 8 workers, 1 database | 40, 37 | 45, 47 | 1.7, 2.0 |
| 8 workers, 500 databases | 23 | 33 | 1.7 |
| 2 nodes of 1 worker, half forwarded | 19, 19 | 29, 41 | 9, 11 |

The roofline was 93 to 106 beside the first row. An earlier pair of runs, at change 10, gave 56 before and 48 after, which shows the noise.
Eight workers missed the target. Their profile was 56% kernel and had no user function above 2.6%.

## Third pass: the cost of a miss

A DWARF profile of `peak` on 2 saturated cores, at twice their share, refuted most of our suspects:

| Work | CPU | Work | CPU |
|---|---|---|---|
| Sending responses | 18%, of which 10% wakes the client | Routing | 5% |
| SQL of reads | 13% | Log | 4% |
| SQL and encoding of commits | 11% | Refilling SQLite's cache | 3% |
| Hrana | 10% | Opening connections and parsing schemas | 0.9% |
| Receiving and scheduling | 9% | Preparing statements | 0.6% |
| Runahead, store requests and packs | 23% | | |

Nearly every hot instruction was a first access to memory, so we measured what those cost, at random addresses in 256 MiB:

| Dependent loads | No prefetch, ns | All lines prefetched first | With real loads instead |
|---|---|---|---|
| 1 | 481 | 348 | 453 |
| 8 in one 4 KiB page | 1,642 | 890 | 910 |
| 2 in each of 12 blocks of 512 bytes | 6,547 | 695 | 1,278 |
| 32 in one block of 8 KiB | 5,417 | 1,965 | 1,600 |

A dependent miss costs as much as prefetching about 50 lines, and scattered blocks are no slower than adjacent ones, so no arena was built.
Since prefetches work here, we disassembled the product: **g++ 12 had deleted every call of `PrefetchRanges()`**. It considers a function
that only prefetches free of side effects. An empty `asm volatile` prevents that.

### Changes

Cells are µs of node CPU per request without and with the change, on [the rig](#the-rig). Only the two figures of a cell are comparable, and
differences under 3% are within its noise. "Mixed, 10 reads" is the last of three runs for changes 11 to 15, because the first two included wakes.

| Change | Mixed | Mixed, 10 reads | Other load |
|---|---|---|---|
| 11. Wait for admission before the handler starts | 39.9, 38.8 | 165, 148 | 3,000 connections: 75.3, 58.0 |
| 12. Keep the prefetches | 37.5, 35.1 | 131, 128 | |
| 13. Find statements by hash; prefetch the index and page 1 | 40.7, 40.0 | 144, 138 | |
| 14. Reuse blocks of up to 64 KiB, not 2 KiB | 40.0, 39.7 | 138, 135 | |
| 15. Send responses of up to 16 KiB, not 4 KiB, after the batch | unaffected: 39.7, 38.2 | 135, 125 | |
| 16. Prefetch the previous image of a changed page | | 122, 121 | Only commits: 178, 167 |
| 17. [Refill SQLite's cache less often](sqlite-page-cache.md) | | | Profile only: 3.2%, 2.2% |
| 18. Prefetch the page cache's hash table | 36.4, 35.7 | 128, 126 | |
| 19. Evaluate the compaction policy once per base | | | Profile only: it was 0.6% |

With change 11, a queued HTTP request holds no second stack and no decoded program, which both went cold while it waited. The runtime
stores the outcome, so the router's check and its 429 are unchanged. A request with a baton may hold the write lock, so it is still decoded
first, as are forwarded queries, WebSocket messages and bodies that arrive after their head.

| Dropped | Result |
|---|---|
| No image prefetch under the write lock | 10 reads: 132, 133. Only commits: 167, 173. |
| Free lists as arrays, which touch no freed block | Mixed: 35.9, 36.4. 10 reads: 124, 128. |
| Leaving distant outdated timers in the tree | 3,000 connections: 70.4, 76.2. |
| zstd level -1 for log runs under 4 KiB | Only commits: 167, 158, but 0.60 to 0.67 against 0.55 to 0.71 cores in three pairs of `commits`. The larger log was not measured. |
| At least 500 µs between polls, to form batches at low load | `peak`: 1.06, 1.15 cores in one pair, and a read p50 of 0.3, 1.4 ms. |
| A read waits up to 500 ms while 3 connections are in use | On 125 cold databases, at most 405 to 548 connections instead of 835 to 872, but 12,100 instead of 15,600 requests in 7 s. |

`huge_pages` gained 2% with 10 reads and 7% with 3,000 connections, and doubled the cost while the heap grew. io_uring was not tried: system call
entry is still under 1%. On 8 workers, the reference counts of one database cost 1.8% and clock reads about 3%; neither was changed.

### Result

The host's other guests change the cost of a request by a factor of 2 within minutes, and took up to 25% of a core. So the start and changes
11 to 17 ran `peak` at the same time, each on 2 cores. A load of 1 is a quarter of a node's share. In the first two rows the nodes
exchanged their cores every second. Without that, three pairs gave -10%, +10% and +24%, so the last two rows may have such an error too.

| Load | Start | Changes 11 to 17 |
|---|---|---|
| 1 | 0.94 cores | 0.88 cores |
| 2, with 10 reads per request; three runs | 0.90, 0.83, 0.98 cores | 0.84, 0.78, 0.90 cores |
| 3 | 1.94 cores; reads p50 231 ms, p99 8,858 ms; 706 failed | 1.60 cores; 1.1 ms, 151 ms; none failed |
| 6 | 34,200 reads/s | 47,000 reads/s |

Goodput is that of the first 5 s, because later windows include requests that were served after the load ended. On the busy host, consecutive
runs at load 6 gave 3,600 and 25,900 reads/s. There the start did collapse: at load 3 it had served 15,500. With change 11 alone, load 3 and
`max_connections` at 4,000, goodput was 27,000 and refused connections took about 7% of the CPU.

`reads --seconds 2` on the quiet host, in thousands of reads per second of node CPU, three alternating runs:

| Load | Start | Changes 11 to 17 | p99 at half load, after (ms) |
|---|---|---|---|
| 1 worker, 64 connections, `--threads 4` | 86, 92, 86 | 90, 87, 88 | 0.3 to 1.0 |
| 8 workers, 1 database, `--threads 8` | 82, 84, 85 | **80, 81, 79** | 0.3 to 0.8 |
| 8 workers, 500 databases of 64 keys, `--threads 8` | 58, 55, 54 | 62, 62, 61 | 0.4 |

The 4% loss in the second row is unexplained. **Whether R1 is met depends on the host and the generator more than on these changes.** On the
busy host that row was 51 to 58 for both versions, and 38 to 52 with 12 generator threads. Spare generator threads block, and the node's
`send` then pays for the interrupt that wakes their CPU: 17% of its profile. A generator that never blocks raised 45 to 53 to 51 to 55. That
option was not kept, because using no more generator threads than necessary has the same effect.

### Open

- A node's share with one read per request still needs 2.9 to 3.3 cores on the quiet host, scaled from 2 cores, and 5.3 to 6.5 on the busy one.
  On the busy host, a third of that is socket calls and polling, and a sixth is wakes.
- Loading cold B-tree pages is the largest user function, with 7%. Only a result cache would avoid it, and the benchmark's 64 keys would overstate its gain.

## Interfaces

`bench/run interfaces --profile local`, one client, before changes 2 and 3. One run at a load average of 50 on 32 cores. Cells are node CPU ms per operation.

| Operation | HTTP | WebSocket | HTTP cursor |
|---|---|---|---|
| 1 row of 4 columns | 0.018 | 0.021 | 0.036 |
| 1,000 rows | 0.72 | 0.78 | 0.90 |
| 100,000 rows | 167 | 223 | 72 |
| Batch of 10 / 1,000 reads | 0.057 / 3.4 | 0.058 / 3.4 | |
| Batch of 10 / 1,000 inserts | 0.9 / 5.1 | 1.0 / 5.5 | |
| Interactive transaction of 1 / 100 inserts | 1.2 / 4.7 | 1.0 / 3.3 | |

Export and import took 0.2 and 1.1 ms for 8 KiB, and 560 and 675 ms for 110 MB (241 and 258 ms at a lower load).

The worst gap was the large buffered result. Its JSON buffer was reserved too small, and encoding never yielded. With a larger reservation and
a yield every 512 KiB, HTTP took 120 ms in one run at a lower load, so part of that gain may be noise. WebSocket stayed at 223 ms.

In the second pass, a result of 1,000 rows of `items` went from 755 to 691 µs with changes 6 to 10, and to 648 µs once rows were encoded without a
capacity check per byte. The large results of this scenario put its database on the low-priority workers, so the small operations that
follow include two thread switches each.
