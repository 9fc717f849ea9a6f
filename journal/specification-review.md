# Review against the specifications

There were three reviews. [The second](#second-review) used the texts throughout, and [the third](#third-review) covered the last performance changes.

In the first, a reader who wrote none of the code compared it with Hrana 3's text, and with the S3 API, RFC 9112,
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

## Second review

Another reader who wrote none of the code compared the Hrana, HTTP, WebSocket and JWT code, the VFS and the page cache with these texts.
It did not cover the S3 client, or the B-tree parsing of wake packs and runahead.

| Source | What was read |
|---|---|
| tursodatabase/libsql at b54f93694f | `docs/HRANA_{1,2,3}_SPEC.md` without the Protobuf schema, and `HTTP_V2_SPEC.md`. The claims have no specification, so the server's `auth` module. |
| RFC 9110 and 9112, from httpwg/httpwg.github.io | The requirement sentences that name a server or recipient, selected by a script. Not those on proxies and ranges. |
| RFC 6455, from an annotated copy | Sections 4.2 to 5.1 and 5.3 to 5.6 |
| RFC 7519 | Sections 4 to 7.2 |
| RFC 8037 | No full text was found. Only quotations of section 3.1, and the example of appendix A.4, which is now a test. |
| `sqlite3.h` of 3.53.4 | `sqlite3_vfs`, `sqlite3_io_methods`, the device characteristics, the commit opcodes and `sqlite3_pcache_methods2` |
| SQLite's `fileformat2.in`, from a mirror of its documentation | Pages and the database header |

### Faults

| Source | Fault | Test |
|---|---|---|
| RFC 7519, 4.1.3 | `aud` was ignored. A token that the same key signed for another service has no scope, so it granted SQL on every database. | `RejectsATokenForAnotherAudience` |
| Our API | A freshness comment after `;` or a byte order mark was ignored, so the read used the header's looser bound. | `FindsAHintAfterAnythingThatSqliteSkips` |
| Hrana 3 | A reused `sql_id` failed only its own WebSocket request. A request pipelined behind it ran the earlier text. | `ReusedSqlIdDoesNotRunTheEarlierText` |
| Hrana 3 | Closing a cursor early expired a stream that had temporary tables. | `ClosingCursorKeepsTemporaryTables` |
| Hrana 1 | A named argument that matched no parameter was accepted if every parameter had a value. | In `statement_test.cc` |
| Our API | A streamed cursor had no token header. | `HeadersOfALargeCursorCoverItsWrites`, `HeadOfAStreamedReadHasItsFinalTokenAndOrigin` |
| Our API | A pipeline without statements had no token, and succeeded for an unknown database. | `PipelineWithoutStatementsHasATokenAndNeedsADatabase` |
| RFC 6455, 4.2 | An upgrade succeeded for an unknown database, and without `Connection`. | `UpgradeNeedsTheConnectionHeaderAndADatabase` |
| Our documents | `verify` read neither restore history nor wake packs. | `VerificationCoversDroppedLayersWhileTheyAreRetained`, `VerificationListsADamagedWakePackUntilASleepRewritesIt` |
| Our documents | A node whose clock was ahead refused retained restore targets. One whose clock was behind took the time of a past commit for the future. | `NodeClocksThatJumpForwardExpireNothing`, `NodeClockThatIsBehindAcceptsTheTimeOfACommit` |
| libSQL | The `ddl` scope granted nothing. | `InterpretsLibsqlClaims` |
| RFC 7519, 7.2 | Whitespace and padding in a signature were accepted. | `RejectsWhitespaceAndPadding` |
| RFC 9110 | No `Date`. `Upgrade` was honored in HTTP/1.0. `If-Match` was ignored, even by `DELETE`. | `SendsTheCurrentDate`, `IgnoresUpgradeFromHttp10`, in `admin_test.cc` |
| RFC 9112 | `Host` could be absent or invalid. A long URL got 431 instead of 414. | `RequiresAValidHostFromHttp11`, `RejectsMalformedRequestsWithJson` |

`Date` is formatted once per second and thread. Three alternating runs of `bench/run reads` on a busy machine gave 15,200 to 17,300
reads per core before `Date` and the `Host` check, and 16,400 to 18,200 after. Any cost is below that noise.

### The token header of a streamed cursor

The headers leave before the program ends, and each autocommit statement took a new snapshot. The options were compared by argument.

| Option | Verdict |
|---|---|
| An HTTP trailer | No better than the last line for a client that reads only headers. |
| Ask the primary for its token at the first chunk | A replica's cursor would pay the round trip that the replica exists to avoid. |
| Buffer every cursor | Results of any size are the purpose of a cursor. |
| The executing node sends its token before the first chunk (chosen) | Exact if the token cannot change afterwards. |

So a streamed stateless read now uses one snapshot on the primary, as it did on a replica. A cursor that can commit is buffered, up to 32 MiB.
The extra chunk is requested by a trailing byte that version 0.1 ignores. With one node of each version, cursors of 50,000 rows
were complete in both directions, without the header.

### An unknown database at the upgrade

Hrana's token arrives after the upgrade, so an unconditional 404 would tell anyone which names exist, and let anyone cause store requests.
The check therefore runs only for an upgrade that is already authorized. It reads the manifest instead of waking the database,
because a query that arrives after the wake's GET must wait for the claim (F2).

### No fault found

- **The API.** A script ran each SQL, freshness, error and administration rule against `wakedb dev` with three regions, six nodes and the `standard` profile.
- **Limits.** Every row of the tables in `docs/limits.md` up to "Load on one node" was triggered on real processes, as were the 85% memory threshold and `max_isolated_reads`.
  Fixed limits had their real values, such as 8,192 unconfirmed commits with the store paused. Most timeouts and load limits were lowered by their settings.
  Three descriptions and the message for an expired session were imprecise. `tests/e2e/limits.test.js` keeps 12 size limits.
  Not triggered: the 70%, 90% and 95% memory thresholds, the 256 MiB of peer calls, wake pacing and `admission_timeout`.
- **Frames.** Unmasked frames, reserved bits and opcodes, a stray continuation, and malformed pings and close frames all ended the connection.
- **The VFS.** Imported files with 33 reserved bytes, an invalid in-header size, a change counter about to wrap, a huge suggested cache size, and UTF-16be with
  auto-vacuum accepted writes and `VACUUM`, and their exports passed stock SQLite's integrity check. An auto-vacuum database grew past the lock-byte page and shrank again.
  `xSleep`, `xRandomness` and `xCurrentTime` are null, and `xCheckReservedLock` always answers no. That is safe only while the VFS is not the default, and has no busy handler and no hot journal.

## Third review

A model that wrote none of the code read the HTTP client and server, TLS, the S3 requests and responses, both Hrana endpoints, the VFS, the page cache
and the speculative file. The new parts were cancelled GETs, admission before decoding, deferred responses of up to 16 KiB, and `SQLITE_DONE` from `xRead`.

It opened SQLite's `btree.c`, `vdbe.c` and `pager.c`, the WebSocket part of Hrana 3, and quotations of RFC 9110, section 10.1.1. Paging, conditional
requests and error classes of the S3 client had not changed, and were compared only with [that client's review](s3-review.md), not again with Amazon's texts.

### Faults

None lost data or gave a wrong answer.

| Source | Fault | Test or change |
|---|---|---|
| `HttpRequest::stop_token` | A cancelled GET that waited for a connection kept waiting, with its store permit, until its deadline. | `StopRequestEndsTheWaitForAConnection` |
| `HttpServerOptions` | A request with another one pipelined behind it was decoded before admission. | `RequestsAdmissionForEachPipelinedRequest` |
| `HttpServer` | It promised no handler call after its destruction, but a request can still be waiting for admission. | The comment. A node never destroys its server. |
| Our documents | `--check-config` accepted buckets that a node refuses at start. | `ValidatesEveryBucket` |
| Our documents | A comment after the secret in a credentials file became part of the secret. | `ParsesOneProfileOfAFile` |
| Our README | A test of page outlines failed on Debian's SQLite, which enables `secure_delete`. | The test turns it off. |
| Our README | The build took conda-forge's newest SQLite. Version 3.55 moves the operand of the `Real` opcode, so `LIMIT 60.0` took 61 rounds instead of 2. | The build pins 3.53, and runahead ignores a literal that it cannot read. |
| `xRead` | The speculative file took every partial read for the file version. SQLite 3.46 reads a last overflow page partially, which cost a round. | `OverflowChain`, run on 3.46.1 |
| Measurement | Over TLS, cancelling a GET of 128 KiB took 40 times the CPU time that it saved. | [A higher default](s3-review.md#cancelled-gets-over-tls) |

### `SQLITE_DONE` from `xRead`

The speculative file returns it to end a loop, and SQLite does not define that. A C program tested it without wakedb: 51 statements on ordinary and `WITHOUT ROWID`
tables, overflow chains, triggers, foreign keys, FTS4, FTS5 and R\*Tree, with and without auto-vacuum. Each of a statement's first 40 reads, and a sample of the later ones,
failed in four ways: once, always for that page, with all later reads, or with a random quarter of them. Each run ended with a rollback.

| SQLite | Code | Runs | Crashes, hangs or AddressSanitizer reports | Failed assertions with `SQLITE_DEBUG` |
|---|---|---|---|---|
| 3.40.1 | `SQLITE_DONE` | 14,612 | 0 | 286 |
| 3.53.4 | `SQLITE_DONE` | 15,220 | 0 | 326 |
| 3.55.0 | `SQLITE_DONE` | 15,220 | 0 | 326 |
| 3.53.4 | `SQLITE_IOERR_READ` | 15,220 | Not run | 0 |

All are one of two assertions, in `blobSeekToRow()` and `sqlite3BtreeDelete()`. Both only say that the code is not `SQLITE_DONE`, and a release build returns it to the caller.
`getOverflowPage()` instead turns it into success without a next page. The runahead tests reached no assertion on debug builds of these versions and of 3.46.1.

So it is outside the contract, and it stays. It affects only a connection whose rows and writes are discarded, both supported builds are release builds of a fixed
version, and the conforming design [took 3 rounds instead of 1](runahead.md) in one case. Repeat this experiment before changing the pinned version.

### No fault found

- **Cancellation.** `CancelledResponseNeverReachesAnotherRequest` cancels a GET at each suspension, with and without TLS. The next request always gets its own response, and the connection count stays exact.
- **Pipelining.** 720 requests were written to a real node at once, followed by a half-close: writes, reads around the 4 KiB and 16 KiB buffer limits, malformed JSON, and 404s whose unread body was
  itself a request. The responses were complete and in order, and each read saw the write before it.
- **`Expect: 100-continue`.** It worked with the body sent early or late. A refusal sent no 100 and closed the connection, and a 413 arrived after an unread body of 40 MiB.
- **Batons.** The admission check does not recognize a `baton` key with an escape sequence. Such a request still continued its transaction, and a pipelined reuse of its baton was refused.
- **Refusals.** By reading: a 429 for `BEGIN` expires the stream, so statements pipelined behind it over WebSocket do not autocommit.
- **SQLite 3.40.** The tests of `sql`, `storage`, `database`, `collection`, `server` and `cli` pass in a build against Debian's library. The others were not run on it.

## Differences that remain

- AWS credentials are renewed only through a file, and S3 redirects are not followed.
- The speculative file returns `SQLITE_DONE` from `xRead`, so a `SQLITE_DEBUG` build of SQLite could abort.
- Over WebSocket, a `BEGIN` with a malformed freshness comment fails like one with a syntax error: statements pipelined behind it autocommit.
- Hrana 3 requires Protobuf as well as JSON.
- A `store_sql` past a limit fails its whole pipeline, where Hrana fails one request. That keeps the rule that a refusal has no effect.
- The headers of a cursor that commits after more than 32 MiB of results name an earlier state than its last line.
- An upgrade without a token succeeds for an unknown database. The first statement fails.
- Only the first statement of a `sequence` can have a freshness comment.
- wslay answers the close code 1012 with 1002, and drops the connection without a close frame after a malformed ping.
- An unknown HTTP method or transfer coding gets 400, where the RFCs suggest 501. No precondition other than `If-Match` on administration is evaluated.
- An unknown PRAGMA is an error, and `SELECT * FROM pragma_journal_mode` returns no row.
