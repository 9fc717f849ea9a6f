# The disk cache

[The manual](../docs/disk-cache.md) has the resulting rules. Figures here are single runs on a virtual machine whose other cores were compiling, with ext4 on a virtual disk.
`fio` read 8 KiB from that disk in 57 µs at the median and 135 µs at p99. [Performance](../docs/performance.md) has the figures from a quiet machine.

## The problem

Every page miss was a GET of 27 ms and 117 µs of CPU, and a wake took 3 to 22 of them in sequence. Most wakes are repeats, yet a returning database was hardly faster than a new one.

The first disk cache was a ring of blocks in one temporary file, and off by default:

| The ring | Reads: p50 / p99 ms | GETs/s | CPU per wake | Rounds per wake |
|---|---|---|---|---|
| Off | 15.4 / 82 | 4,556 | 8.6 ms | 3.67 |
| On | 0.4 / 46 | 2,827 | 10.1 ms | 3.63 |

The reads were `reads --databases 50 --keys 1000 --key-skew 0.5 --rate 5000` on 50 MB databases with 32 MiB of memory cache, and the file fitted in the kernel's page cache.
The ring forgot everything at a restart, had one index entry for each block, held no packs, never copied a layer, and could erase one database only by discarding the whole file.

## Layout: one append-only file for each database

| Option | Verdict |
|---|---|
| One large file | It needs an allocator and a durable index, and a purge must overwrite. |
| A file for each layer | A wake would open 10 to 20 files, and 10 TB would be 1.4 million of them. |
| A sparse file for each database, with each layer at a fixed offset and a bitmap of sectors | The first design. Blocks are aligned to 256 bytes, so each GET had to be widened to whole sectors. A wake's 30 blocks would be 30 scattered direct writes, each with its own extent allocation. Dropped before it was built. |
| A file for each database that is only appended to, with a table of extents in its header | Chosen. A wake's blocks are one write, and a copied layer is one extent. Dropping a layer punches a hole, and a purge is an unlink. |

Nothing is synchronized to the medium. Offsets are never reused within a file, and each block's checksum is seeded with its layer and position. So any mixture of old and new sectors reads as a miss.
A hole is punched one maintenance round after its extent was freed. Otherwise a running read would see zeros, report damage, and drop the copy that had just replaced its extent.

## Reading in the query's fiber

The prototype let the fetch queue read the disk, and collapsed to a p99 of 60 s. A read of 100 µs ends before runahead's first pass starts, so it counted as a serial miss, and read-ahead then fetched whole B-trees.

A hit is now read inside `ReadPage()`, even when the caller only probes with an expired deadline. To runahead it is no miss at all: no clone, no fiber, no read-ahead.
A scan or a join would then be serial, so passes find its further pages. [Their rule](disk-passes.md) first counted the time that the statement had waited, and now counts its reads.

Each database has at most 16 large reads on the disk, and 64 below 64 KiB. A limit for the whole node was rejected, because a starved worker would hold its permits. Without any limit, a scan's 48 MiB would make other reads time out, and the disk would count as stalled.

## What is worth keeping

Everything is ranked by reads per byte, with a half-life of a day, so that the morning's databases outlast the night's. The rank is kept as a logarithm plus the date. It then does not change with time, and one ordered set gives the next victim.

| Question | Choice | Rejected |
|---|---|---|
| When to copy a layer | Once its misses have cost as many GETs as the copy. Earlier periods count for the database as a whole, and the current one for each layer. | A sketch of misses by layer: 33,000 databases with 100 layers each would drown it in collisions. Ghost entries on disk: they rank lowest, so a full cache evicts them before they qualify. |
| A deploy | Misses count from 2 s after a database's first use. A first visit ranks below any hit of the last 20 days, and is kept only if the write budget is idle when it starts. | Deciding for each block: under a storm every database would get a file with a few of its blocks. |
| Scans | Not kept and not counted. | Counted, one scan would weigh as much as 20 wakes. |
| Eviction | Whole databases. A copy needs twice the victim's rank, and the victim's hits become misses, so it can return. | By layer: it needs every header in memory. Sampling victims: most entries are small and dense, so a sample often has no large one. |
| Wake packs | A local database fetches none, writes no working set pack, and checks its tree pack every 16 versions. Others keep a copy until another node changes the database. | Never updating them: the wake after a lost disk would find a tree pack of any age. |
| Forks | Each fills its own file and counts in full. Only if it or its source has `cache_policy = always` does it read the source's file, which lets a benchmark start with 25,000 databases on disk. | A cache keyed by layer: forks of one file would make it look perfect. |

## Purges

A node that was down must learn of a purge. Two GETs for each cached database would be 200,000 at each start. Instead the node lists the jobs, whose ids are the purged databases', and intersects them with its files.
That is 17 LISTs plus one for each 1,000 jobs that the cluster has ever run. Below format level 4 a purge has no job, and a node of 0.3.0 would not erase a disk, so the cache starts at that level.

## Measurements

`wake-storm --cached --rate 208` on 4 cores, `shop` at 200 MB, at 5dd08ae0, which is before the [wake in one round trip](one-round-wake.md):

| | p50 / p99 ms | CPU ms per wake and sleep | Disk reads | GET bytes |
|---|---|---|---|---|
| Descriptors refused at their limit | 48 / 472 (2 GB) | 7.9 | 17 | 1.8 MB |
| The oldest descriptor is closed | 41 / 170 | 5.2 | 24 | 19 KB |

The first version kept a file open until its database had been idle for a round, and refused beyond 1/64 of the descriptor limit. With a limit of 20,000 that was 312 files, and 7 operations of each wake failed.
What remained at 170 ms was the first write's three requests.

`returning-fleet --databases 300 --rate 6 --warmup-seconds 180 --seconds 90 --seed 7`, with databases of 88 MB in the store, at the same commit. The defaults need 88 GB of disk.

| Disk, % of stored bytes | GETs per session | First answer, p50 / p99 ms | Later answers | Evictions per session |
|---|---|---|---|---|
| 0 | 64 | 58 / 284 | 18 / 240 | |
| 19 | 17.5 | 33 / 293 | 1.6 / 181 | 0.11 |
| 38 | 15.7 | 33 / 254 | 1.5 / 178 | 0 |

At this low rate, 6.5 GETs of each session are the node's heartbeats and lease renewals. The p99 hardly moves: a sixth of the sessions are of rarely used databases, and the slowest 1% are first visits, which no policy can have on disk.

The same run at 0c98ad29, with retained claims, more hedges, and a machine that was busier:

| Disk, % of stored bytes | GETs per session | First answer, p50 / p99 ms | Later answers | Requests and disks, $ a month |
|---|---|---|---|---|
| 0 | 78 | 58 / 519 | 16 / 216 | 736 |
| 25 | 17.7 | 4.7 / 560 | 2.2 / 240 | 281 |
| 50 (35 used) | 16.8 | 4.1 / 300 | 1.8 / 175 | 273 |

Each p99 rests on the slowest 6 of 571 answers.

`cases/session.mjs`, a 40 MB database in use: a page took 400 ms, and 1,500 ms from another region. It now takes 18 and 19 ms.

A start with 100,000 files, whose inodes were in the kernel's cache: the node served after 1.0 s, had read every header after 9.6 s, and used 77 MB more memory. 10 TB of whole databases are about 15,000 files.
The first version waited for the whole scan. A database that woke before its end would have had no cache until its next sleep, so the listing alone now opens the cache, and each header is loaded on demand.

## A larger returning fleet

`SIZE=100MB bench/run returning-fleet --databases 500 --rate 10 --warmup-seconds 280 --seconds 100 --seed 7` at 1b5a944d. It has the default sessions per database, and 22 GB in the store. The three clusters ran at once on 2 cores for their nodes.

| Disk, % of stored bytes | GETs per session | First answer, p50 / p99 ms | p99 of the 32 s windows without aligned timers, from 126 s on |
|---|---|---|---|
| 0 | 82.6 | 55 / 458 | 173 to 227 |
| 25 | 11.3 | 5.4 / 250 | 128 to 192 |
| 50 (40 used) | 8.2 | 5.4 / 1,632 | 120 to 163 |

A quarter of the bytes leaves 0.14 of the GETs. The earlier 0.23 came from a shorter warm-up, and from heartbeats that were spread over fewer sessions.

The p99 is not halved. Over the whole measurement it belongs to the instant at which 75 timers fire, where three clusters on two cores were overloaded, and the last one refused 18 wakes. That figure says little.
Without those windows the ratio is about 0.7. Half of the uncached p99 is 100 ms, and a commit alone has a p99 of 95 to 105 ms. A tenth of the first operations are commits, and with half of the bytes at least 9% of the sessions are of databases that are not local.

## The cost of filling

Warm reads were 12% slower right after a start, while copies ran at 128 MiB/s. Beside a wake storm, the first visits' writes took 4% of the CPU time: 1.8% in `pwrite`, 0.6% for its copy, and the rest in maintenance and thread switches.
The old rule stopped them only once wakes had queued for 40 ms. Now first visits are not kept above a utilization of 50%, and copies slow to 4 MiB/s for each worker. They do not stop, because a node that is busy with misses needs them.
Running the copies in the scheduler's idle class was tried first, and dropped by reasoning: it does not cover first visits, and a starved GET holds its permits.

`wake-storm --rate 208 --count 4000 --background-commits 400 --background-reads 500` on `shop` with 4 cores, nothing cached, on a loaded machine. Cells are the p99 in ms of wakes / commits, and in parentheses the MB/s written.
A preloaded library stalled the cache's `openat`, `pwrite` and `unlinkat`, or failed them with `ENOSPC`, for 18 s. It did not stall reads through io_uring. No request failed in any run.

| | No cache | First visits | And copies | Evicting, 256 MiB | Stalled | Full |
|---|---|---|---|---|---|---|
| Before | 342 / 120 | 400 / 127 (120); 404 / 127 | 389 / 123 (140) | 326 / 120 (60) | 317 / 116 | 318 / 119 |
| After | 303 / 118; 312 / 119 | 344 / 129 (32) | 318 / 114 (49) | 342 / 122 (22) | | |

Commits stay within 1.1 times. Wakes are at 1.12, 1.03 and 1.11, where the runs without a cache differ by 1.13, and the run that wrote most was the fastest. So the target is neither shown nor refuted. It needs an idle machine.
The warm reads were not measured again beside a fill: `reads --databases 250 --keys 64` on 2 cores started no copy during its measurement.

## Errors without a fault

The benchmarks counted 0.04 to 0.1 disk errors per wake while databases were put to sleep with `drop_cache`, and once 5 errors and 300 misses in a storm. They had two causes.

- A header load that started during an erasure found the file unlinked. It counted an error and marked the file as lost, which could also remove the database's next file. A missing file now means nothing to an operation that spans a removal.
- The errors in storms are reads that exceed their 50 ms. Two nodes on the same virtual disk logged them in the same 3 ms, so the disk had stalled. All reads go to the store until that read ends, which gives the misses. That is the design.

## Not done

- LZ4 on the disk, which would save 8 µs for each page and cost a third more space.
- A pinned fork's source is found by its database id, so not after a relocation of the source.
