# The upgrade made databases slow or unwritable (sql-17, ops-21, ops-22, known-08)

## Found by

The independent checks of SQL and of the operator's tools.

## Symptom

| Id | After an upgrade from 0.2.0 |
|---|---|
| sql-17 | A join on `lower(email)` timed out instead of taking 50 ms, until a client wrote to the database. |
| ops-21 | Every write failed if the rebuild of all indexes took longer than `write_statement_timeout`. |
| ops-22 | Every write failed if a `UNIQUE` constraint had duplicates under the new functions, also the `DELETE` that removes them. |
| known-08 | An index with a redefined `NOCASE`, imported by an earlier release, missed rows. |

## Cause

The [first fix](ops-09-stale-indexes.md) took every index on a function for stale and none on a collation, and made the rebuild a part of a client's write that had to succeed.

## Fix

**Fewer indexes are stale.** Only an import can bring in a redefined function or collation. No manifest records an import, but the header does:
each commit adds 1 to the change counter and to the LSN, and an import starts at LSN 0 with its file's counter. If they are equal, only what differs
between the project's own builds is stale: `LIKE`, and whatever may format or parse a floating-point number, since 0.1.0 could run SQLite 3.40.
Otherwise every index on a function or a collation is, which includes the order of a `WITHOUT ROWID` table.

**The primary rebuilds them on demand.** While an index is stale, each query is also compiled as if it were not. If that plan opens the index,
`IndexRebuilder` starts a write of its own. A stateless read waits for it and runs again. A replica scans, and forwards the read if that misses its cache or takes about 50 ms. A client's write still
rebuilds first, and queues the same write behind itself, so that a rollback or a disconnection loses one attempt at most.

**The rebuild cannot fail for its duration or its rows.** Its timeout is 24 h. A unique index with duplicates is rebuilt with all of them, and
an index whose expression fails is left as it is. Two flags in the header then keep queries off the indexes that may be affected, until a `REINDEX`.

| Rejected | Reason |
|---|---|
| Use the index while it is checked in the background | Wrong answers until the check ends. |
| Check the index in each connection | Repeated at every wake, and on every node. |
| A list of safe functions, without the database's origin | `lower()` and `NOCASE` are both the most used and the most redefined. |
| Rebuild at the wake | It delays queries that need no such index, during a wake storm. |

## Faults of the first version

The independent check of this fix found these. Each has a script of its id.

| Id | Fault | Correction |
|---|---|---|
| sql-20 | Below level 3, `GLOB 'a*'` matched BLOBs through an index, whose range replaced the call. | The call stays. |
| sql-21 | After a rebuild that reached the size limit, `DELETE` failed with `SQLITE_CORRUPT`. | An unbuilt index that is not unique may lack entries. For a unique one, which writes read, they fail with `SQLITE_FULL` until the limit is raised or the index is dropped. |
| sql-22 | Sorting a valid `WITHOUT ROWID` table with rows of 2 MB ran out of memory, which disabled all computed indexes. | A scan checks its order first. |
| sql-23 | The background rebuild waited only `request_timeout` for the lock, so cancelled writes restarted it forever. | `Primary::BeginWrite` honors its caller's deadline. |
| sql-25 | A replica forwarded a read that needed a stale index, and so refused it without a primary. | It scans. |
| sql-30 | With that correction alone, a join that only a replica received timed out forever. | A replica forwards a long scan; without a subscription, one a minute, which fails if the primary is unreachable. |
| sql-29 | A `TEXT` column compared with a computed number, integer literals above 64 bits, `replace()` and large positions of `substr()` also differ in SQLite 3.40. | They count as stale. |
| sql-24 | [Fixed later](sql-24-rebuild-fails-statements.md): the rebuild's commit can fail the deferred transaction whose query started it, once, with `SQLITE_BUSY_SNAPSHOT`. | Starting none there would leave a database that is read only in transactions without its indexes. |
| sql-26 | A temporary index with `LIKE` over BLOBs missed rows if its stream outlived the rise to level 3. | The stream expires if the SQL of an indexed temporary table contains `like` or `glob`. |

## Tests

The scripts `sql-17` (three), `ops-21`, `ops-22` and `known-08-redefined-collation-after-upgrade`, and `tests/sql/stale_indexes_test.cc`.

## Cost and limits

The first query that needs a stale index, or the first write, waits for one rebuild. After `request_timeout`, and inside a transaction, a query scans instead.
A read can thus cause a commit. Nothing tells whether 0.1.0 ever wrote to a database, so an index on `round()` or JSON is rebuilt even if only 0.2.0 did.
A restore moves the counter, so a restored database counts as imported.

An import whose counter equals its LSN counts as created empty, and keeps an index with a redefined collation or text function: the file was a serialized
in-memory database, whose counter is 0, and has been written since, or a restore went back by exactly that difference. Every other field of its header and manifest can equal
those of a created database. The only complete remedy is to rebuild every `NOCASE` and `lower()` index of every database.
[A later fix](sql-36-change-counter-trusts-imported-index.md) applies it.
