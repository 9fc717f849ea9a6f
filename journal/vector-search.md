# Exact vector search, and libSQL's other functions

## Problem

Mastra's and LangChain's libSQL stores failed at `libsql_vector_idx`, and a file with a vector index, `uuid()`, `REGEXP` or `generate_series` was refused.
libSQL's graph takes about 320 KB per row of 1,536 dimensions, and each hop would be a dependent cold read.

## The index

| Option | Result |
|---|---|
| libSQL's graph | Not built, for its size and rounds. It also misses rows: after an update and a deletion through Mastra, libSQL omitted the nearest of 299 vectors. |
| An ordinary index that stores the vectors | Not built. It doubles the data, and libSQL expects an empty B-tree. |
| An empty index with its own cases in SQLite | Not built. libSQL needs over 20 of them. |
| A partial index whose condition checks the vector and is never true | Chosen. Writes, `count(*)`, the planner, `integrity_check`, `VACUUM` and table copies then need no change. The patch has four lines. |

`vector_top_k` runs a nested `SELECT`, so runahead fetches the table in a few rounds, and the limits and `rows_read` apply.

No write maintains an imported graph, and libSQL would search it in an export. Deleting only its metadata is not enough, because libSQL's `CREATE INDEX` reuses an existing shadow table.
So the rebuild of stale indexes, which precedes the first write, drops the graph. libSQL then refuses searches and insertions until the index is created again.
A node of 0.3.0 could still truncate such a table without that, so a vector index needs format level 4.

## Distances

The kernel is a native import, as `memcmp` is: WebAssembly's SIMD has 128 bits, and wasm2c would need another library for it. It fuses nothing.

The first kernel summed in 16 lanes, and libSQL adds in order. So libSQL missed rows in an exported index on a distance, and `CHECK (d = vector_distance_cos(...))` failed in both directions.

| Option | Result |
|---|---|
| Document `REINDEX` | Tried first. It is a silent wrong answer, and repairs no constraint. |
| Refuse distances in schemas | Not built. It would refuse imports that work in libSQL. |
| Add in order only inside schemas | Not built. A query's result would depend on whether it uses the index. |
| Always add in order | Chosen. Each element then takes the latency of an addition. |

`vector_top_k` keeps the lanes as a filter: it adds in order only if their sum, less a bound of the rounding errors, could be among the nearest `K`.

The same comparison on 60,000 numbers per distribution found a second cause. SQLite 3.53 parses up to 13 of them to another `FLOAT64` than libSQL's 3.45, and prints up to 24 differently in `vector_extract()`.
libSQL scales in the x87's extended precision, so `vector_decimals.c` does that with integers. The last bit is then wrong wherever libSQL's is, which we prefer to a missed row. None of 420,000 numbers differs now.
SQL's own literals and `CAST` still follow SQLite 3.53, as between any two versions of SQLite.

Nanoseconds per cosine distance in lanes of 1,536 cached elements, best of 9, on a loaded machine where runs differ by up to 70%:

| Kernel | `FLOAT32` | `FLOAT64` | `FLOAT8` | `FLOAT16` | `FLOATB16` |
|---|---|---|---|---|---|
| Three passes | 354 | 1,499 | 1,571 | 2,370 | 471 |
| One pass, and integer sums for `FLOAT8` | 252 | 937 | 579 | 1,768 | 391 |

## Scans

The target was twice the speed of libSQL's scan. `bench/vector-search` alternates the two, and wakedb's time includes the request. All runs shared the memory and L3 cache with a load average of 60 to 90.

| Table | libSQL | `vector_top_k` | Ratio |
|---|---|---|---|
| 1,000 × 384 `FLOAT32` | 2.55 ms | 1.53 ms | 1.7 |
| 100,000 × 64 | 85 ms | 38 ms | 2.2 |
| 20,000 × 1,536, two runs | 139, 157 ms | 84, 88 ms | 1.6, 1.8 |
| 5,000 × 1,536 `FLOAT16`, with the prefetch below | 88 ms | 22 ms | 4.0 |
| The same, `FLOAT64` | 59 ms | 39 ms | 1.5 |
| The same, `FLOAT8` | 18 ms | 14 ms | 1.3 |

The first three rows have the three-pass kernel. These were the first figures. We expected the arithmetic to dominate, but it was 6% of the profile.
The lookup of each page in the memory cache was 26%, and copying pages 19%, both mostly misses of the CPU's caches.

A prototype let `MemoryCache::FindEntry()` recognize ascending page numbers and prefetch ahead. Ratios for 10,000 × 1,536, two runs each:

| Prefetch | Ratio to libSQL |
|---|---|
| None | 1.87, 1.79 |
| The hash slot 6 pages ahead | 2.06, 2.04 |
| Also the image 2 pages ahead | 2.19, 2.07 |
| Only 512 bytes of that image | 1.77, 1.99 |

### Adding in order

Nanoseconds per cosine distance of 1,536 cached `FLOAT32` elements:

| Kernel | Time |
|---|---|
| In lanes, which is the filter | 165 to 230 |
| In order: a scalar loop | 1,630 |
| Products with SIMD, then three scalar sums from memory | 1,820 |
| Interleaved by the compiler, and one vector sum | 2,840 |
| **Transposed with shuffles, and one vector sum** | 1,030 to 1,090 |
| The limit: one chain of additions, as in a Euclidean distance | 960 to 1,050 |

### Prefetching

Milliseconds of `vector_top_k` on 8,000 × 1,536. One node per variant ran on the same two cores, and each query went to all of them in turn. libSQL took 71.

| Variant | Time | Kept |
|---|---|---|
| No prefetch | 39.0 | |
| The hash table's group and the image, as in the prototype | 33.0 | Yes |
| Also the slot, through a comparison that only prefetches | 29.2 | Yes |
| Also the reference count | 28.7 | No |
| The last without direct reads of overflow pages, which the other prefetching rows have | 29.3 | Direct reads: no |

In another run, prefetching the page that SQLite's cache evicts next gained nothing. Reusing the page that the scan has just left gained 0% there, 5% at 64 dimensions and 11% at 384, too little for another eviction rule.
A table that fits SQLite's cache does not reach the memory cache, so that cache prefetches the next page too. Both took 1,000 × 384 from 2.25 to 1.75 ms, and 10,000 random lookups in one statement took the same time within 2%.
Scans on many threads at once, which now take each shard's shared lock four times per page, were not measured.

### Result

Ratios to libSQL's scan. Each range covers two runs of `bench/vector-search`, alternating with 77d28cda, and one in which the two builds took turns per query.

| Table | `vector_top_k` before | After | `ORDER BY` before | After |
|---|---|---|---|---|
| 1,000 × 384 | 1.6–1.7 | 1.6–2.1 | 1.4 | 1.3–1.6 |
| 100,000 × 64 | 1.7–1.9 | 1.9–2.0 | 1.6–1.8 | 1.7–1.9 |
| 20,000 × 1,536 | 1.9–2.3 | 2.1–2.4 | 1.9–2.3 | 1.5–1.7 |

In single runs on 5,000 × 1,536, `vector_top_k` has 1.9 for `FLOAT64`, 4.3 for `FLOAT16` and 1.7 for `FLOAT8`.

**Twice libSQL's speed is reached only by `vector_top_k` on large vectors.** What stands in the way:

- `ORDER BY` needs libSQL's bits for every row, which costs 1 µs at 1,536 dimensions. It is slower than before, when its results differed from libSQL's.
- On the small table, a request that reads nothing takes 0.55 ms of the 1.8 ms that the target allows. libSQL is in the client's process.
- The rest is SQLite's work per row and page, which libSQL has too. Besides copying (13%) and the distances, no function has over 6% of the profile.

## The other functions

`regexp.c`, `series.c` and `uuid.c` come from SQLite's pinned source tree, and local libSQL has the same extensions. `regexp.c` simulates an NFA, so it is linear in the text.
It returns -1, which is true, if it has no memory; a wrapper makes that an error. `uuid()` uses SQLite's generator, whose seed a concurrent transaction already records.
All are registered in the image that instances copy, so opening a connection runs no more code. The image's static data grew by 3 KB, to 93 KB.

Medians of 7 in milliseconds, on shared cores at a load average of 60. wakedb's include an HTTP request.

| Query | wakedb | Local libSQL |
|---|---|---|
| One call of each | 6.9 | 0.1 |
| `generate_series` of 1,000,000 rows | 108 | 30 |
| 200,000 calls of `uuid()` | 72 | 34 |
| `REGEXP` on 200,000 UUIDs | 119; 175 in one cold run | 49 |
| `^(a+\|a*a)+$` on 10,000 and 1,000,000 characters | 4.3, 89 | 1.0, 77 |

Release 0.1.0 imported indexes on unknown functions, which queries have ignored. Defining `regexp` would have made them trust the entries of another implementation.
So these functions count as [math functions](math-functions.md): such an index is compared with its table after an import and after the upgrade to level 4, and ignored below it.
