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

The kernel is a native import, as `memcmp` is: WebAssembly's SIMD has 128 bits, and wasm2c would need another library for it. It has 16 lanes on every CPU, and fuses nothing.
Up to 16 dimensions, and for the cosine of `FLOAT8`, the bits equal libSQL's. Otherwise they cannot, because libSQL adds sequentially. An exported index on a distance therefore needs `REINDEX` in libSQL.

Nanoseconds per cosine distance of 1,536 cached elements, best of 9, on a loaded machine where runs differ by up to 70%:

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

The first three rows have the three-pass kernel. **The target is missed for large `FLOAT32` vectors.** We expected the arithmetic to dominate, but it was 6% of the profile.
The lookup of each page in the memory cache was 26%, and copying pages 19%, both mostly misses of the CPU's caches.

A prototype let `MemoryCache::FindEntry()` recognize ascending page numbers and prefetch ahead. Ratios for 10,000 × 1,536, two runs each:

| Prefetch | Ratio to libSQL |
|---|---|
| None | 1.87, 1.79 |
| The hash slot 6 pages ahead | 2.06, 2.04 |
| Also the image 2 pages ahead | 2.19, 2.07 |
| Only 512 bytes of that image | 1.77, 1.99 |

It is not in the code: it would run in every page lookup, and its cost for other workloads has not been measured.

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
