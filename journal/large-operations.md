# Operations larger than memory

We ran these on real processes with the benchmark's shop files (4 KiB pages), one node with 8 threads and a 256 MiB cache,
and the store and temporary files on tmpfs. The 32-core machine was shared, so each row gives its load average. Each is one run.
Peak RSS is the node's `VmHWM`, reset before the operation.

| Operation | Profile | Time | Peak RSS | Load |
|---|---|---|---|---|
| Import of 20.8 GB, stored as 8.0 GB | `local` | 53 s | 96 MiB | 11 |
| Its export, with the same SHA-256 | `local` | 35 s | 155 MiB | 9 |
| Import of 2.0 GB | `standard` | 8 s | 170 MiB | 18 |
| `CREATE INDEX` on its 6 million orders, cold | `standard` | 24 s | 468 MiB | 21 |
| The same with runahead and sibling prefetch | `standard` | 36 s | 456 MiB | 98 |

## VACUUM waited for one GET at a time

`VACUUM` copied the first 1.5 GB quickly. Then the store saw only about 115 GETs a second, and the new file grew by 7 MB in
about a minute. From that we expected it to reach the 30-minute statement limit, which was wrong: it finished in 9 minutes.

`VACUUM` reads each B-tree in key order. The leaves of an index built by random inserts are in no order in the file, so
read-ahead, which looks for ascending page numbers, does not start. But their parent page lists them. `SiblingPrefetcher`
remembers the last 8 interior pages, and after misses on 3 consecutive children prefetches up to 128 more.

| `VACUUM` after that `CREATE INDEX` | Time | Peak RSS | Load |
|---|---|---|---|
| Read-ahead only | 550 s | 721 MiB | 96 |
| With runahead | stopped unfinished after 360 s | | about 90 |
| With sibling prefetch from the first miss | 132 s | 682 MiB | 64 |
| **With both; sibling prefetch after 64 store rounds** | 145 s | 713 MiB | 97 |

After each completed run we killed the node with SIGKILL, wiped its directory and exported the database. Each export passed
`PRAGMA integrity_check` and had all 5,994,320 entries of the new index.

The 64 rounds keep the prefetcher away from a wake's first query, where runahead knows which pages are needed. None of the
constants is tuned. Peak RSS exceeds the cache by about 460 MiB, which we did not break down.

## Descending scans and low fan-outs

Read-ahead and sibling prefetch detected only forward scans. But SQLite's integrity check visits children from last to first, and `ALTER TABLE ... ADD COLUMN`
runs it on a `STRICT` table. Sibling prefetch also restarted in each parent and after each cache hit, so it hardly helped a `WITHOUT ROWID` table with
12 children per page. It now keeps a path for each tree, and lists the next 128 missing pages through cached parents.

Cells are rounds in virtual time on cold 150 MB files, with runahead off. Each column adds to the one before it.

| Statement | Before | Descending read-ahead | Descending sibling prefetch | Hits continue a scan | **Across parents** |
|---|---|---|---|---|---|
| `chat`: `ADD COLUMN` on `messages` | 2,300 | 14 | 14 | | |
| `chat`: `quick_check` | 2,301 | 15 | 15 | | 15 |
| `chat`: `messages` by descending rowid | 2,296 | 10 | 10 | | |
| `chat`: `mentions` by descending key | | 1,455 | 420 | 288 | 251 |
| `chat`: `DROP INDEX` | 764 | 764 | 764 | 422 | 269 |
| `uuid`: `quick_check` | | 9,173 | 5,419 | 4,427 | 446 |
| `uuid`: scan of `tasks` | | 7,299 | 7,299 | 5,950 | 349 |

None of these takes more GETs. With runahead, the rounds and GETs of the benchmark's operations on `chat`, `uuid` and `wide` are within 1%.
