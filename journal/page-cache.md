# Page cache and read path

## Problem

A page at an LSN is a base image plus the deltas of the tail. At 10,000 commits/s page 1 has thousands of deltas, and the base changes
several times a second. Readers on every core need that page without replaying the chain, and one tenant's scan must not evict the others.

## Validity of a cached page

Three designs were considered, and only the last was built.

| Design | Drawback |
|---|---|
| Key by (page, LSN of its last change) | Every read looks up that LSN in the tail, under the database's lock, and a flush loses it |
| Store a validity interval, extended on use | A page not read between two flushes cannot be related to the new base, and goes cold |
| Keep each cached page current at publication | A replica applies deltas to cached pages that may not be read again: 9 to 12 µs per commit |

With the last, an entry is valid from its LSN up to the visible LSN. A warm read is one atomic load and one shard lookup, and a flush or compaction does not
touch the cache. An older reader undoes deltas. A base that jumps past the head starts a new `PageHistory` with new keys; blocks stay cached.

The model test was checked by planting six bugs, and it caught each: publication that skips cached pages, a head read served from the visible image,
insertion by a reader older than the base, undo past a generation's end, compaction output placed above newer layers, and spilled pages that survive truncation.

## Eviction

Pages, blocks, indexes and wake packs share one budget, so no split needs tuning. New entries wait in a FIFO queue, and a second use promotes them to a
CLOCK queue of up to 3/4 of the cache. Blocks are never promoted, because a scan hits each one 16 times. A fast scan would still push other tenants'
new entries out of the FIFO queue, so a database that holds over 1/8 of the cache there loses its own entries first.
The first version updated the largest tenant once per insertion. The scan test showed that it then evicted 1 of another tenant's 100 new pages.

## Compressed blocks and sleeping databases

The cache grew to its capacity with the decompressed blocks of databases that had gone to sleep, and the first use of memory costs page faults. Since `8d4cde2` blocks are cached compressed.
Decoded copies have a FIFO queue of at most 256 MiB, and the entries of closed databases beyond 1 GiB are evicted before the cache grows. The two parts were not measured separately.

Simultaneous pairs of `wake-storm` on `shop`, one node with a memory limit of 12 GiB, on `78cc433` with and without the commit:

| Load | Measure | Without | **With** |
|---|---|---|---|
| 1,000 wakes at 130/s that stay awake | Peak RSS, MiB | 2,631, 2,611 | 2,367, 2,194 |
| | CPU ms per wake | 8.2, 7.9 | 8.1, 8.2 |
| 8,000 fresh forks at 200/s, `idle_timeout = 2s` | Peak RSS, MiB | 7,477, 7,531, 7,523 | 2,701, 2,673, 2,788 |
| | CPU ms per wake and sleep | 9.8, 9.7, 10.5 | 9.2, 9.5, 10.4 |
| | W1's p99, ms | 122, 119, 124 | 170, 121, 120 |

The gain is memory: 64% less once databases sleep. CPU time falls by only 1 to 7% there, and not at all in the short storm. The 170 ms did not recur, and its cause is unknown.

## Measurements

These predate compressed blocks.

`storage_benchmark` on a shared AMD EPYC machine (32 cores, load average about 16), with a memory store on the `standard` profile behind the
request scheduler. There is no HTTP or SQLite in these figures, and runs differ by up to 50%.

Random warm `ReadPage` calls over 20,000 pages of one database, in millions per second, two runs:

| Shard lock, 64 shards | 1 core | 2 | 4 | 8 |
|---|---|---|---|---|
| `std::mutex` | 1.6, 1.9 | 1.8, 2.7 | 2.5, 3.1 | 3.5, 4.5 |
| **`std::shared_mutex`** | 2.6, 2.8 | 2.3, 3.6 | 3.2, 4.4 | 5.8, 8.6 |

The guess that 64 shards make a plain mutex sufficient was wrong. Scaling is still not linear. The likely cause, not profiled, is that each read writes two
shared cache lines: the lock and the page's reference count. Epoch-based reclamation would remove both, and is untried.

Cold sequential scan of a 2 GB database with a 1 GiB cache, one run:

| | MB/s | GETs |
|---|---|---|
| **Read-ahead and merged GETs** | 498 | 2,042 |
| Without merging | 299 | 31,101 |
| Without read-ahead (first 6 MB) | 2.1 | one per block |

The window is four times what the scan has read, up to 64 MiB or 1/24 of the cache.

Transfers of that database: import 382 to 531 MB/s, export 482 to 697, spill 593, bulk commit 466. Reading the next import batch while the previous one
is compressed gave 516 and 550 MB/s against 527 and 531, and was removed. The benchmark's file source blocks its worker, so a socket may behave differently.

## Index size

Blocks are padded to 256 bytes, about 0.5% of the layers, so that a block size compresses to a few bits. All 31 indexes of the 2 GB database take 20.5 KB
and fit inline in a 21.9 KB manifest, so a cold read needs no index request. That extrapolates to 205 KB at 20 GB.
