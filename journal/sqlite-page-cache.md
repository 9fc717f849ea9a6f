# SQLite's page cache

## Problem

At the morning peak a database gets about 40 reads for each commit. SQLite cannot tell which pages another connection changed, so each
commit made every other connection look up, copy and validate all its pages again. In a profile of `bench/run peak` at half a node's load,
that path took 7.9% of the node's CPU. The built-in cache's lookup took 5.3%, more than any other function.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| `xFetch`: pages straight from the storage cache | SQLite does not cache such pages. Each use would repeat the shared lookup and `cell_size_check`, which imported files need. |
| A custom cache whose buffers are the shared images | It saves the copy, 2.3% of the profile, which selective invalidation mostly removes too. A write in place by SQLite would corrupt other snapshots. |
| One connection for all databases with the same schema | Statistics, FTS5 state and page headers belong to one file, so a mistake would mix tenants. |
| **A custom cache that drops only changed pages** | Uses only the public `SQLITE_CONFIG_PCACHE2`. |

The file still reports a new version after each LSN change, so `data_version` rises and FTS5 reloads its state. SQLite then asks to clear
the cache, and the cache drops only the pages that the log records in between list, in either direction. It drops everything if a flush has
removed those records or they list over 2,048 pages.

Two cases need more:

- SQLite does not write a page that it has changed and then freed, so its copy differs from the file. If another connection later stores
  the bytes that the file already has, no record lists the page. Pages used under the write lock are therefore dropped too. Without that
  rule, `DropsFreedPagesThatDifferFromTheFile` fails. The randomized comparison with a new connection does not find this.
- The storage cache sees no hit in SQLite's cache, so it could evict a hot page, which the wake pack would then lack. An LSN change
  drops everything 5 s after the first fill, and then once a minute. The need follows from the eviction policy and was not observed.
  At first the interval stayed at 5 s, and refills took 3.2% of the CPU in `peak` instead of 2.2%.

## Prefetching

The guess was that the LRU list made the built-in lookup slow. A hash table with CLOCK eviction had the same share, 5.5%: the cost is the
first access to a cold page. The binary search then misses the CPU's caches several more times, one after another, so a hit now prefetches
the page. Cells are µs of node CPU per request, on the rig of [warm-path.md](warm-path.md#the-rig).

| Prefetched | 1 database | Mixed | Mixed, 10 reads |
|---|---|---|---|
| Headers only | 28.1 | 55.6 | 218 |
| Whole page, non-temporal | 28.1 | 51.6 | 200 |
| **Whole page** | 27.5 | 53.1 | 191 |

The cache as a whole, with prefetching, took the two mixed loads from 83 to 77 and from 266 to 225 µs. Its lookup, which now includes the
wait for the page, is still the largest user function at the peak, with 8%.
