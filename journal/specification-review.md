# Review against the specifications

A reader who wrote none of the code compared it with Hrana 3's text, and with the S3 API, RFC 9112,
RFC 6455 and SQLite's contracts from memory. A script then sent about 150 HTTP requests to a
three-region `wakedb dev` cluster.

## Faults

| Fault | Fix | Test |
|---|---|---|
| The execution guard could jump while a process-wide lock was held. | See below. | `AbandonsNothingWhileAStaticMutexIsHeld` |
| A write never finished if the cache evicted its blocks at once. | See below. | `ReaderFetchesABlockOnceEvenIfTheCacheEvictsIt` |
| `BEGIN READONLY`, which libSQL's Rust driver sends, was a syntax error. | It starts a read-only transaction. | `AcceptsLibsqlBeginReadOnly` |
| A wall clock over 15 minutes off failed every S3 request. | After `RequestTimeTooSkewed`, sign with the store's time. | `SignsWithTheServerTimeAfterClockSkew` |
| A 400 with a throttling code, as with SSE-KMS, was a permanent error. | It counts as overload. | `ClassifiesErrors` |
| An import refused the 0-byte export of an empty database. | That export is a file of one page. | `ImportsTheExportOfAnEmptyDatabase` |
| `verify` skipped superseded blocks, and indexes with a copy in the manifest. | A first pass reads them all, so current pages are read twice. | `VerificationCoversSupersededBlocksAndStoredIndexes` |
| An absolute request target gave 404. | Its authority replaces `Host`. | `TakesHostAndPathFromAnAbsoluteTarget` |
| Two `Host` headers, `gzip, chunked` and chunked HTTP/1.0 were accepted. | 400. | `RejectsMalformedRequestsWithJson` |
| The WebSocket handshake took any key, and a refusal named no version. | Both follow RFC 6455. | `RefusesAnInvalidHandshakeAndNamesItsVersion` |

### The execution guard

It cannot interrupt another fiber, because no governor is current across a suspension. The rest relied
on margins: a callback jumped by itself one timer tick before the signal handler would. Reading showed three gaps:

- An allocation under one of SQLite's static mutexes made that jump with the mutex held.
- A callback that takes over 500 ms, such as a large `realloc()` or closing a large file, could be interrupted.
- Debian's SQLite calls `localtime_r()`, which takes a lock of libc, with no callback before it.

These are now critical sections that nothing jumps out of. Only the first has a test that delivers the
signal, and none was reproduced through SQL. The `localtime_r()` hook uses `sqlite3_test_control()`; it was
run on 3.40 and 3.53. Our code between SQLite calls still relies on a margin: 2 s for file callbacks and
result rows, and at least 500 ms after a compilation.

### Seed 50,125

The guess in [the simulation's entry](simulation.md) was a scenario with too short a timeout. The cause was the product.
The cache had 64 KiB and blocks had 16 KiB. Protected entries may fill three quarters of the cache and
blocks are never promoted, so a block could be evicted by its own insertion. Each page then cost a GET
of 200 ms, and a retry gained nothing. The options were enabled only after the faults, to keep the seed's history:

| Option | The final write |
|---|---|
| None | Times out on every retry: 58 GETs per request, 44 of them for the same two blocks |
| A reader keeps its last block | The same, with 57 GETs: its pages alternate between two layers |
| A reader keeps its last 4 blocks (chosen) | Succeeds in 1.95 s |

By default a running program can now hold 256 KiB that the cache has evicted. Pages that alternate
between more than 4 blocks still depend on the cache.

## The tests themselves

- **Seed 420's correction** is as strict for sessions, which wait 1 ns. The final export did not wait, so its
  freshness check no longer required the final write; `CheckFinalToken` still did. It now waits too.
- **Seed 21's correction** keeps every bound on a single request and on recovery. But its 27 s reads
  were probably the fault above, which the correction hid.
- **The collection fault test** now replays the writes that each export shows on stock SQLite and compares
  the tables. Each acknowledged write must appear once, an unknown one at most once, and a refused one never.
  For this, its writes are transactions with literal bytes and an id instead of `randomblob()`.

| Rule removed | Tests that fail |
|---|---|
| T4: the clock-rate margin | `T4OutlastsALeaseRenewedDuringASlowScan` |
| F3: no freshness before the first update | `ProbeReplyProvesNothingBeforeTheFirstUpdate` (new) |
| F4: sweep a window | `F4ReadsPastAnEmptySlotAndReturnsToIt`, `F4ReadsToTheEndOfTheWindowFromAnyEmptySlot` (new) |
| F4: the snapshot check after the manifest is read again | `SweepProvesNothingBehindTheSnapshot`, `SweepOfAnEmptyLogProvesNothingBehindTheSnapshot` (new) |

`SweepStream` compares with the snapshot twice. The earlier experiment may have removed the other comparison.

## No fault found

`ATTACH`, `VACUUM INTO`, extensions and process-wide PRAGMAs were refused. Temporary objects, PRAGMAs and
counters did not leak between streams. Batons worked once and for one database. Imports with UTF-16,
512-byte and 64 KiB pages, auto-vacuum and WAL worked. The limits on names, sizes, nesting, stored SQL and pipelines
gave the documented errors within 0.5 s, and the CPU limit after 2.1 s. Of the time limits only the idle
transaction was triggered, and no limit on load, tokens, temporary storage or WebSockets.

## Differences that remain

- Temporary AWS credentials are not renewed, and S3 redirects are reported, not followed.
- A streamed cursor and a pipeline without statements have no token header. The latter, and a
  WebSocket upgrade, succeed for an unknown database; the first statement fails.
- A request without `Host`, and an upgrade without `Connection`, are accepted. Responses have no `Date`.
- An unknown PRAGMA is an error, and `SELECT * FROM pragma_journal_mode` returns no row.
- `verify` reads neither restore history nor wake packs.
