# Leads in SQL execution

| Lead | Result |
|---|---|
| A `DELETE` cached under `defer_foreign_keys` skips `RESTRICT` | Fixed with [sql-07](bugs/sql-07-failed-insert-commits-after-defer.md). Test: `CachedDeleteRestrictsAfterDeferredTransaction`. |
| A bound connection changes pools with its token | Fixed: a connection that has served both kinds of access is not reused, and [read-only access cannot write](bugs/sql-13-select-that-writes.md) in a write transaction. Test: `ReadOnlyAccessCannotWriteInAWriteTransaction`. |
| `SQLITE_NOMEM` or an interrupt in a schema load or FTS commit, then reuse | No wrong answer was reproduced. `ReuseTracker` now allows reuse only after a listed, ordinary error, and never after a limit was reached, even if SQLite ignored it. Test: `ConnectionIsNotReusedAfterExceedingItsMemory`. |
| A replica's history is replaced at an equal LSN | Ruled out by reading. A replica applies confirmed commits (F3 of docs/protocol.md) or a gapless prefix of the stored log (F4), which a takeover keeps, and committed LSNs are never reused (F5). `AdvanceBase` replaces the history only for another checksum at the same LSN, or for a base beyond the head. |
| Reads of virtual tables that stop at a miss | No wrong answer was reproduced. A stop now disconnects the virtual tables. `ConnectionReuseTest` tries each stateless read that way first, with dropped caches, through the call that replicas use. |
| A row value with `IN` returns duplicate rows | Not reproduced. About 1,400 random schemas with 150 queries each gave the same rows with and without indexes. They mixed affinities, collations, `DESC` keys and `WITHOUT ROWID`. Missing rows are sql-155 and sql-156. |
| `NULLS FIRST` or `NULLS LAST` reports `SQLITE_CORRUPT` | Not reproduced in about 1,300 such schemas, with joins, `DISTINCT` and `GROUP BY`. |
| A trigger writes a shadow table | Not reproduced. The write was refused for a trigger that is older than the virtual table, for a temporary one, after a rename, and behind a temporary table of the same name. |
| Statement journals exceed the limit of 256 temporary files | Not tested. All statements and savepoints share one journal for the main database and one for the temporary one. |

## K9: a memory error inside an instance

[Partly fixed](bugs/known-09-memory-error-reaches-other-stream.md) since. Fewer connections are reused now, but a memory error that causes no failure leaves no trace that the node could check. A new
instance for every transaction would confine it to one stream, at the cost of parsing the schema for each request. It would still
not stop that transaction from committing damaged pages, because SQLite computes them.

## K12: memory of a defective guest

Fixed: the accessible memory exceeds the charged size by at most 1 MiB or a sixteenth, above its minimum of 4 MiB. The node copies
at most 4 KiB of an error message, and reserves the rows of its own queries while it reads them.

Open: that minimum, of which an idle connection is charged 1 MiB; one copy of a statement's column names, which is reserved only after it is
made; and a write far beyond the end of the file, which commits zeros at little CPU cost.

## K32: deleted rows in exports

With `secure_delete` on, the script of known-32 and the SQL tests pass, but every freed page is journaled
and written. On a cold table of 200 MB, `DROP TABLE` took 2.6 s instead of 1.0 s and wrote 424 MB of local files instead of 1 kB, and a `DELETE` took 5.3 s instead of 2.4 s.
Dropping a table of 20 GB would need about 40 GB of disk, and rows that were deleted earlier would stay. The mode `FAST` leaves freed pages as they are, which is the script's case.
Clearing the free space during an export costs writes nothing, and is [the fix](export-free-space.md).

K9 has the script `known-09`. K38 and K39 have `known-38` and `known-39`, and [their reasons](leads-migrations.md).

## Differences from a later SQLite

The independent check of SQL replayed the statements of SQLite's own test files, and found 329 differences from its development version of 2027-01-02.
Some are intended changes. sql-140 to sql-148 came from them, and so did the areas in which new generators found sql-160 to sql-164.
The others were not examined. Two full-text queries caused a memory fault inside the sandbox, which gave 500 and left the node running.
That replay was not repeated, because those files also hold cases that fuzzers produced. The project's scripts have their own schemas and data.
