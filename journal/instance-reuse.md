# Which instances of SQLite are reused

## Problem

A memory error that does not trap stays in its instance, and a pool gives that instance to other streams and to writers (known-09).
[An instance per request](remaining-sqlite-behaviours.md#a-memory-error-that-does-not-trap-known-09) costs every read 2 to 4.5 times its CPU time.

## Where the errors are

A generator of 268,200 full-text queries had found no trap, and we had concluded that there was nothing to correct. SQLite's own history since 3.53.4 shows otherwise.
Most of its fixes of memory errors are in FTS3, FTS5 and R*Tree. Several need only a valid file and an unusual search string, which applications pass on from their own users.
Most others need a damaged file, and an instance that has reported `SQLITE_CORRUPT` was already discarded.

## Options

| Option | Outcome |
|---|---|
| Only correct each known error | [Done for some](bugs/R4-faults-of-sqlite.md). There are dozens, and more appear each month. |
| Compare the cached pages with the host's before reuse | Not built. It reads up to 2 MB per request, or 4 KiB per page at its first use, and misses the schema, the statements and the allocator. |
| Discard only after a search, and keep instances that have written an index | Not built. Writes parse segments too when they merge them. |
| Run searches on a [clone](speculation-clone.md) | Not built. The warm state that it would copy comes from running the same code. |
| Discard an instance that has run one of these extensions | Chosen. |

The guest wraps `xOpen`, `xUpdate` and `xIntegrity` of those modules, and calls the host before the first of them runs, so no later error can hide the use.
That covers views and triggers, which the text of a statement does not show. A schema that merely has such a table costs nothing. The authorizer sees the scalar functions.

## Cost

The node's CPU time per request over HTTP in µs, on the schema of `bench/applications/wiki` and 20,000 rows. These are two runs on a machine with a load of 50, whose noise the first row shows.

| Request | Before | After |
|---|---|---|
| Point read | 171, 228 | 133, 192 |
| Search for one word, by rank | 282, 409 | 484, 709 |
| Insert into an FTS5 table | 961, 923 | 1,131, 1,552 |

So such a request takes about 0.25 ms more, which grows with the schema.

## What remains

- The rest of the request or transaction that has the error runs on the same instance, and can commit damaged pages. So do the later requests of a stream with temporary objects.
- An error in SQLite's core that does not trap, or in a scalar function of these extensions that a `CHECK` or a generated column calls.
