# Warm SQL beside local SQLite

Figures are from `NODES=1 bench/run warm-sql` on otherwise idle KVM guests with 8 AMD EPYC virtual cores, ext4, SQLite 3.53.4 and the
`local` store profile. They are the node's statement times in ms. The guests are noisy: local SQLite's `count_distinct` took from 444 to 986 ms.

## The problem

`count(DISTINCT v)` over 200,000 random 36-character strings took 21 s and wrote 8 GiB. [Scratch files](vfs.md#scratch-files) cached
24 blocks of 128 KiB, which had been tuned on sorts and `VACUUM`. A temporary B-tree beyond SQLite's 2 MB cache reads and writes
one random 4 KiB page per row. Each miss therefore moved 32 times too many bytes, and took up to two round trips to the thread pool.

## Options

| Design | `count_distinct` | `deep_offset` | `temporary_table` | `large_sort` |
|---|---|---|---|---|
| Local SQLite | 444–986 | 475–905 | 190–308 | 118–262 |
| Blocks of 128 KiB | 20,982 | 24,978 | 7,300 | 206 |
| Blocks of 4 KiB, written 512 to a call; read-ahead for sequential reads only | 11,094 | 11,407 | 2,718 | 195 |
| That, and `preadv2(RWF_NOWAIT)` on the worker | 1,242–1,302 | 1,168–1,197 | 325–411 | 194–221 |
| The same on tmpfs | | | 2,699 | 260 |
| **That, with `mincore()` and `pread()` instead** | 1,038–1,327 | 909–1,277 | 316–467 | 167–214 |
| The same on tmpfs | 1,337 | | 384 | 173 |
| The chosen design with a write buffer of 4 MiB instead of 2 | 985–1,081 | 987–1,236 | | |
| The chosen design with SQLite page caches of 16 MB instead of 2 | 281–411 | 205–263 | | |

- The bytes were only half of the time. The rest was the thread switch for each read of a page that the kernel had cached.
- `RWF_NOWAIT` was the first choice, but tmpfs refuses it, and `/tmp` is often tmpfs. `mincore()` works on both, for a second system call
  and one mapping per file. If a page is evicted between the two calls, the worker waits for one disk read.
- Writes stay on the thread pool. Writeback can block a buffered write, and with it every tenant of the worker; ext4 refuses `RWF_NOWAIT` for them.
- Read-ahead doubles up to 64 KiB for each of 20 sequential readers, so a sort file that has left the kernel's cache still takes few calls.
- A larger write buffer gains about 10% for twice the memory.
- A larger page cache is faster than local SQLite, but only until a tree outgrows it. It is not used, because each temporary B-tree of a
  statement has its own cache, and 16 of them would reach the connection's memory limit. It needs a budget that they share.

## The write set's spill file

`scattered_update` changes about 5,000 rows across a table of about 18 MB. The spill file also took one thread switch for each isolated page.

| Design, three runs | ms |
|---|---|
| Local SQLite | 42–66 |
| Before | 326–362 |
| Cached reads on the worker | 179–208 |
| **Also 1 MiB of scattered writes per call** | 135–137 |

These runs repeat only that case, for 4 s. Within the whole scenario it repeats twice, and took 185 to 200 ms, and 463 ms in one earlier run.

## What is still over twice local SQLite's time

| Cases | Ratio, three full runs | Cause |
|---|---|---|
| `scattered_update`, `copy_table`, `vacuum`, `create_index` | 3.1–3.9, 2.5–3.1, 2.1–2.9, 1.5–2.9 | A transaction over 8 MiB spills to disk, and its statement includes compressing and uploading the pages to a store that syncs. Local SQLite does not sync. In profiles of the first two, the node spent more time in zstd than in SQLite. |
| `count_distinct`, `in_subquery` | 1.6–2.4, 1.6–2.2 | The node's time is steady and the local time varies. Each page takes one more system call and two more copies. |
| `bulk_update`, `rollback` | 1.4–2.4, 1.9–2.3 | Not profiled. |
| `constant` | 4.4–4.7 | A fixed cost of about 0.4 µs per statement. |

The `gets` column showed another cost: the pages of a bulk commit are not put in the cache, so the next statement reads them from the store.
