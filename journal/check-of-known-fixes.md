# Independent check of the fixes of the known issues after 0.3.0

A tester who wrote none of these fixes read their code, and then used real processes irregularly, with release 0.3.0 as the reference.
The tester also made the fixes of sql-300, client-301 and ops-300, so those three had no independent check.

## Finds

| Find | Kind | Outcome |
|---|---|---|
| A full-text index was imported with wrong rowids if its content table had a column `oid` | Wrong answer | Fixed ([ops-150](bugs/ops-150-dump-import-mismatches-full-text-index.md)) |
| An export held deleted rows of an R*Tree | Leak | Fixed ([sql-300](bugs/sql-300-export-contains-deleted-rtree-rows.md)) |
| The guard of a table rebuild took `'1'` and `'001'` for equal if `TEXT` became `TEXT(10)` | Loss | Fixed afterwards, without an independent check. |
| `@wakedb/knex` hung for ever after a truncated response | Hang | Fixed afterwards (client-300), and passes the script of this check. |
| A `BEGIN` of `libsql` with a truncated response leaves a hidden transaction | Loss | Open, and no server can fix it ([client-302](bugs/client-302-libsql-truncated-begin.md)) |
| A bounded read is stale if a replica and its primary miss the same pause | Wrong answer, outside the assumption on clocks | Fixed ([core-300](bugs/core-300-replica-and-primary-frozen.md)) |
| An upload counted as a pause of a `libsql` transaction | A correct program failed | Fixed ([client-301](bugs/client-301-libsql-upload-counts-as-pause.md)) |
| A node on loopback did not start without `public_url` | The same | Fixed ([ops-300](bugs/ops-300-loopback-node-needs-public-url.md)) |
| A dump is refused if its full-text index covers only some rows, and its `'localtime'` is UTC | The same | Upgrade steps |

## What was tried

A control shows that the check can fail.

| Fix | Attempt | Result besides the finds | Control |
|---|---|---|---|
| Stream URLs | 16,300 episodes of `libsql` and `@tursodatabase/serverless`, of four operations each. A proxy chose one of four nodes for each request, and failed 5 to 30%: a reset or 502 before or after the node, or a truncated body. 6,000 also had late and oversized requests. 12,200 ran under 147 kills, drains and pauses, and 144 sleeps and moves. | No lost, partial or rolled-back write, no stale read, no wrong PRAGMA value or rowid, and no connection that stayed unusable | 0.3.0 had 21 violations in 96 episodes. A short form is `drivers/streams-survive-faulty-proxy.slow.js`. |
| | 500 programs per driver without faults, on a local file and on both releases | The new differences are the documented ones: a second `BEGIN`, and a `ROLLBACK` without a baton. | 89 programs of `libsql` agree with the file for longer than on 0.3.0. |
| | A deletion, a new database of that name, an undeletion and a restore, in 44 states of a connection | No statement of a transaction ran on another database. | |
| `@wakedb/knex` | 1,300 transactions in eight styles behind that proxy, without truncation | No loss, partial commit or unhandled rejection | |
| SQL corrections | 139 statements on both releases: `VALUES`, upserts, `RETURNING` of six kinds of virtual table, `STORED` keys, self-references, `max_page_count` across streams | Only the intended differences | |
| Dumps | 55 dumps on both releases, compared by a hash of their content: page sizes, encodings, PRAGMAs, large values and transactions, full-text options, line ends | Equal, or different as intended | |
| Exports | 70 random files with five page sizes, reserved bytes and both kinds of auto-vacuum, exported after the import and after further writes | Equal rows, `integrity_check` passes, and no deleted marker | All 140 raw exports had deleted markers. |
| Store timestamps | 300 revocations and deletions on three nodes, with each rounding and with nodes up to 10 s slow. Each token was issued directly before the request or after the response. | Every old token was refused, and every new one accepted. The longest response took 2.26 s. | |
| Fast clocks | Steps of 10 s to 1 h for 30 ms to 3 s, on one to three nodes under load, and then 252 forks at a timestamp | Every fork was exact. With a node 60 s slow, 13 of 84 had writes of up to 1 s later, which the store's rounding explains. | |
| `If-Match` at start | Mocks with 409s, throttling, random ETags and one write per second, and non-atomic ones with 0 to 10 ms of latency | 12 of 12 starts, and 12 of 12 refusals | |
| Tokens | 38 claims and headers of wrong types | None widened its access. | |
| Drain | 16 drains under 64 writers, most with idle connections | 45,218 acknowledged writes are stored, and none of the 33 that got a reset. | |
| Math fingerprint | 2,647 databases on two nodes whose `cos()` differs by 0.03, with moves, replicas, forks, restores, imports and `VACUUM` | 37,200 lookups agreed with a scan. In the one schema whose unique keys can collide, `verify` on the other node named a mismatch four times; that was not traced. | The build before it gave 1,032 wrong answers in 299 databases. |
| Format levels 1 and 2 | Clusters of 0.1.0, 0.2.0, and 0.3.0 at level 2, that ran, were stopped, killed or paused | The start beside a running one was refused, every write survived, and a resumed old node answered nothing. 0.1.0 knows no level, and still starts. | |
| The sender's time, before its last rebase | 13 kinds of request to a primary and to a replica, of which one or both had missed a pause and a takeover, three times each. Eight values of the header. | No stale answer if one node had missed it. A time that is an hour ahead cost under 0.1 s. | Before the fix, all 13 were stale on the primary, and 2 on the replica. |

## Changed tests

| Change | Judgement |
|---|---|
| 58 SQL scripts became tables | Stricter. A trace of 0.3.0's scripts has 93 databases, and the tables send each one the same requests. They check every result with its type. The plan patterns and bounds of `rows_read` are equal. |
| The faults `clock-jump` and `wall_clock_jump` end a forward jump | **Weaker**: a fast node, or a slow store, no longer meets later faults in the history checker. Three runs with the old `clock-jump` and six other faults had 826,000 operations and no violation. Both now keep a jump until the last fault has ended; a second reader found the faults equal to 0.3.0's, but progress with a fast clock is no longer required. |
| Three tests of fast clocks, and `Revocation.FastClockDoesNotRevokeLaterTokens` | As strict, for the new rule |
| `ReportsTheMemoryLimitInATransferOfPragmas` | As strict: it still requires a failure, and now checks the error of each one. It still depends on the heap's layout, but fails visibly if no length reaches the limit. |
| The scripts of client-44 and driver-02, and `RequestThatIsRefusedForMemoryKeepsItsBaton` | As strict. The removed assertions were the proofs that no fix exists. |
| The Knex and `drizzle-kit` scripts | Stricter, and deterministic |
| The dump and splitter tests, and exports in C++ tests | As strict |
| The purge scripts that wait for their job | As strict for the new promise. A response without a job is checked at once. |
| Scripts of old releases, from fixtures | The compared verdicts are unchanged, and `importWithStaleIndexes` does leave a rebuild pending. Those that now mix with 0.3.0 cannot show their original bugs, which needed level 2. `Relocation.WakeBeforeTheFormatLevelIsKnownResumesIt` no longer reaches a held relocation. |

The scripts of old releases were compared by their verdicts and guards, not line by line.

## Not covered

- TLS, a real proxy, Amazon S3, MinIO and SeaweedFS.
- WebSocket during a drain, `transactionAsync()`, and the compat client under faults.
- Stream URLs during a rolling upgrade, and with expiring tokens.
- The shell's counters and the refusal of unordered arguments: their code and tests were only read.
- Exports of over 1 GiB, and of damaged files.
- The simulation with the old `wall_clock_jump`.
