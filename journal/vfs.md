# The VFS and the limits around SQLite

Figures are from a shared 32-core machine under other load, with SQLite 3.53.4, mimalloc, the real runtime and storage
engine, an in-memory bucket and no log. They come from a throwaway driver around `tests/sql/test_database.h`.

## Who pins the snapshot

The obvious design pins in `xLock(SHARED)` and releases in `xUnlock`. It was rejected on paper, for three reasons:

- SQLite takes SHARED before RESERVED, so every writer would first pin a snapshot and could then lose the upgrade.
- SQLite compiles against its cached schema and validates it only when a statement runs. A compile error or a description could be stale.
- A connection that has just committed holds unconfirmed state, and its next read gets an *older* snapshot.

Instead a small tokenizer classifies the statement, the connection takes a snapshot or the write lock, and the pin lasts until
SQLite is back in autocommit mode. The tokenizer can disagree with SQLite (`$a(')` is one token there), so `xLock(RESERVED)` refuses any
statement that was not classed as a write. The commit is handed over after the statement, and only if SQLite sent `COMMIT_PHASETWO`
after its last page write. The statement's result cannot decide this, because `INSERT OR FAIL` fails and commits.

`ROLLBACK` lets SQLite replay its journal before the write set is dropped, so it takes time proportional to the transaction.
Only closing a connection skips the replay.

## Cache validity

SQLite keeps its page cache if 16 header bytes are unchanged. The VFS answers that read itself: the same bytes if the LSN is the same, random
bytes if not. The reset also raises `data_version`, which FTS5 watches. After an LSN change the connection runs an empty query on
`sqlite_master`, which reloads the schema if its cookie changed. Tenants can only increment that cookie.

The differential test found one cache that this missed. `PRAGMA integrity_check` differed from the reference in all six file configurations.
Two plain SQLite 3.53.4 connections on an ordinary file show the cause: after a commit by one, the other reports
`fts5: checksum mismatch` until it opens a cursor on the table. The connection now opens one on each FTS5 table before an integrity check.

| Through `ExecuteProgram`, range of 6 runs | µs |
|---|---|
| Point read, pages in SQLite's cache | 1.3 to 2.5 |
| Point read over 500,000 rows, most pages from the storage cache | 3.7 to 4.9 |
| Point read after another connection's commit | 6.8 to 10.4 |
| One-row insert, with `EncodeCommit` and `AppendCommit` | 6.6 to 10.1 |
| Open, first query and close | 43 to 79 |

The third row is the price of dropping the whole page cache. A [custom page cache](sqlite-page-cache.md) has since removed most of it.
`ReleaseMemory()` took a connection from 2.2 MB to 75 kB.

## Scratch files

One run each, on a 2.3 GB table (2.8 GB with the index), with SQLite's memory limited to 16 MiB:

| Design | `CREATE INDEX` | `VACUUM` |
|---|---|---|
| The last 1 MiB in memory, everything else straight to disk | 83 s | 112 s |
| Write-back cache of 24 blocks of 128 KiB | 22 s | 54 s |

The first design assumed that appends dominate. But sort runs and VACUUM's copy are read back a page at a time, and each disk call
is a round trip to the thread pool. The machine's load was lower in the second run, so part of the gain may be noise.
Those blocks made temporary B-trees 40 times slower than local SQLite, and [have been replaced](warm-sql.md).

## Stack overflow

1. SQLite's own limits do not cover the nesting of views, triggers, foreign key actions or table expressions.
2. Those recursions allocate at each level, so the allocator was made to fail past 256 KiB of stack. The guess was that this covers everything. It was
   wrong in both directions. A legal sum of 900 terms was refused, and 3 of 23 tested constructs still crashed the process: a chain of
   `COLLATE` operators (3.40 and 3.53), nested parentheses in an FTS4 query (3.53) and a chain of `NOT` in an FTS5 query (3.40).
3. Checking the text first cannot work: an FTS query is a run-time value, and an imported schema never passes through our tokenizer.
4. Chosen: the allocator check at 512 KiB, and behind it a SIGSEGV handler that jumps out of SQLite when the guard page is hit.

The jump is sound only if no shared state is half changed. Connections are NOMUTEX with private caches, and the allocator, mutex and
file callbacks jump by themselves at 768 KiB, before they take a lock. The abandoned connection is never called again. Its heap blocks are
on an intrusive list (24 bytes each) and its files are owned outside SQLite, so memory and the write lock are still released.

## Operations that cannot be interrupted

`instr()` on values of 1 MB and 0.5 MB ran for 6.8 s without one progress callback. Its time is quadratic, so at the 64 MiB value limit it
would block a worker for hours (estimate). Replacing functions one by one would miss `LIKE`, `trim()` and FTS parsing: a chain of `NOT` in FTS4 took
about 20 s on 3.40. A per-thread CPU timer now uses the same jump after about 2 s without a yield point; that query ends after 2.2 s.
This bounds one stall, but a tenant can repeat it. It is also the one limit that uses real time inside the simulation.

## Randomness

`random()` and `randomblob()` are replaced by versions that use the runtime. SQLite's process-wide generator still picks rowids after a table
has used the largest one, and suffixes for many duplicate column names. A simulation that does either will not replay.

## Where runahead fits

`SnapshotFile::LoadPage` is the only call that waits for the store while a statement runs, and `StatementRunner` knows the running step. A second connection can run inside that
call, because governors nest. It needs a `TransactionHost` whose snapshot records misses and returns synthetic pages.
Its caches are keyed by LSN, so they must be invalidated between rounds.
