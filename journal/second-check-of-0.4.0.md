# Second independent check of 0.4.0

The tester wrote none of the checked code, apart from the fix of `transaction-07`. The check covers the changes from 5b3b16bc to b262e420, and the faults that the
[first check](check-of-disk-cache-and-wake.md) left out. The machine's load was about three times its core count, so no latency target was judged.

## Finds

All but the last came from reading the code behind a promise, or from irregular use. Random faults found no lost write, wrong answer or leak.

| Find | State |
|---|---|
| [A refused `COMMIT` let a concurrent transaction overwrite another commit](bugs/transaction-07-refused-commit-drops-reads.md) | Fixed |
| A purged database could be restored for the whole grace period, if `backup_store` was down during the request. | Fixed in aeeee6a4 |
| A restore by name returned a deleted predecessor, which may be another tenant's, if the live database had no backup. | Fixed in aeeee6a4 |
| A fork or undeletion of a pending restore showed `restore_pending: false`, although it read from `backup_store`. | Fixed in aeeee6a4 |
| A live, sleeping database whose backup was deleted during an outage of its bucket got no new one. | Fixed in aeeee6a4 |
| [A restriction of regions misses deleted relatives](bugs/settings-01-restriction-misses-deleted-fork.md) | Open |
| [An error names a fork outside a token's prefix](bugs/settings-02-error-names-fork-outside-prefix.md) | Fixed |
| [A stalled FUSE file system stalls its node](bugs/cache-01-stalled-fuse-disk-stalls-node.md) | Open |
| A restore whose node crashes keeps the purge of its source pending for 24 h. | Open, without a script |
| A job does not retry a database whose bucket is unreachable. | Open, without a script |

## Records under faults

Four nodes in two regions had disk caches, tokens and a separate `backup_store`. Each write appended a row to a hash chain, and a trigger added its value to a second table with an incompressible marker.
Twelve clients used pipelines, both transaction modes, `@libsql/client` over HTTP and WebSocket, commit tokens, and staleness bounds in headers, URLs and tokens.
Three administrators forked, restored, moved, labelled, froze, undeleted and purged databases, and turned backups off and on. A migration job started every 20 s.
Then every node and the store were killed, and a new cluster restored each database from its backup.

| Promise | Checked by |
|---|---|
| `durability`, `single-writer`, `prefix`, `atomicity`, `at-most-once`, `no-effect`, `existence`, `integrity` | Each response against the final rows, and `integrity_check` |
| `linearizability`, `bounded-staleness`, `min-token`, `token-order`, `copy-freshness`; the stricter default bound holds. | The order of requests on one clock |
| A restore has a prefix that ends at `restored_token`, includes `backup_status.token`, and respects `timestamp`. | The source's rows and tokens |
| The backup alone restores a database. | Equal rows and `verify` in the new cluster |
| A purge erases buckets, backups and disks, and is final. | A search for markers, and a restore that must get 404 |
| `read_only` holds from its response. A listing has each match once. A migration applies once. | Each such request |
| `error-contract`, `progress` | Each status, every crash, and the end of all jobs |

| Run | Code | Requests | Acknowledged writes | Faults | Restores | Searched purges |
|---|---|---|---|---|---|---|
| Kills, drains, damaged caches, outages of `backup_store` | Before f65ff38a landed | 4,585 | 1,874 | 5 | 33 | 7 |
| A slow store, a failed path, an unreachable bucket, a dead region, old disks | The same | 4,469 | 1,791 | 13 | 24 | 10 |
| A rolling upgrade from f749712 | The same | 7,563 | 3,377 | 4 | 30 | 4 |
| MinIO, without tokens or a search of its bucket | The same | 5,190 | 2,072 | 14 | 31 | 15 |
| Stalled and full disks on FUSE, in two runs | a9830eb0 | 11,950 | 4,892 | 12 | 0 | 31 |
| Stalled disks on ext4 | a9830eb0 | 10,549 | 4,416 | 5 | 0 | 19 |
| Drains, pauses and old disks, without retained claims | aeeee6a4 | 11,250 | 4,767 | 19 | 39 | 24 |
| A slow store, a failed path and an unreachable bucket on the `standard` profile* | aeeee6a4 | 5,765 | 2,454 | 11 | 28 | 11 |
| The `faulty` profile for both stores* | About b262e420 | 7,044 | 2,792 | 11 | 24 | 10 |
| A rolling upgrade* | About b262e420 | 11,370 | 5,100 | 8 | 22 | 8 |

\* The cluster was destroyed during further writes. The oldest write that the restores lacked was acknowledged 653, 877 and 31 ms before that, with a `backup_interval` of 1 s, 300 ms and 300 ms.

No run had a crash, a lost write or a wrong answer. These reports were traced to other causes, and the checker was changed for the first four:

- Eight requests got 500 while the store answered their node's PUTs with 403. The API documents that status for faults that need an operator. None of the writes took effect.
- Six purges outlasted the check, because forks had a `retention_period` of 10 minutes. Later runs used 8 s.
- A restore during an outage of `backup_store` preceded its source's tables, and a purge job that the store had refused was counted as started.
- One more run on the `faulty` profile has no result, because the search for markers hit a truncated response. In it, an undeletion got 404, probably after those 8 s.
- Three purges stayed pending after a FUSE process had died, as documented for a disk that cannot remove files.

**The checker can fail.** It rejected 13 mutations of a real record, one for each of 13 rules. Each search found the markers of live databases on disks, and in the buckets and backups that it covered.

Three more runs on 487cc7df had 30,887 requests: mixed faults with dead regions, a rolling upgrade, and MinIO. None lost a write or gave a wrong answer.

## Other scripts

| Subject | Cases |
|---|---|
| A 200 MB database in 24 layers, its forks and a restore | 2,222 reads equalled plain SQLite's, while cache files were damaged and swapped, nodes killed and the source purged. Altered expectations were reported. |
| Cached manifests of peers | 90 requests after a write, a reused name, a purge, a revocation or `read_only`. 27 started on an outdated manifest. |
| Backups | Restores of pending restores, purges of their sources, and 17 timestamps across a bulk commit, a restore in place, a relocation, an outage and a crash |
| `allowed_regions` | Replicas, transactions, forks, imports, jobs, a node that was down, and a dead region |
| Other settings | 60 attempts to write with `read_only`, expirations, protection, retention, and monthly usage across deletions |
| Damaged backups | 30 flipped, truncated or missing objects gave an error or a right state. A missing segment gives an earlier state, which only `restored_token` shows. |
| Patch, delete and purge jobs | Each on 90 of 120 databases, with all nodes killed twice while it ran |
| `max_requests_per_second`, `idle_timeout_ms`, CORS, Hrana 1, `cache_store` with `allowed_regions` | A few requests each |
| Tokens with a prefix | 57 requests and claims |
| Default bounds and interim responses | Three drivers read their own writes. Pipelined requests kept their order. |
| Vector search and `uuid()` | Against a computed oracle, on replicas, after schema changes and in concurrent transactions |
| Top statements; a migration's key check | Values, revoked tokens and reused names; 24 indirect violations |

**No independent check covered:** the brief's three failures at its numbers, databases of gigabytes on this code, backups at the fleet's size, real AWS with its credentials, KMS and S3 Express,
certificate reloads, the alerts, usage across a month's end, a restriction's erasure of a copy in `cache_store`, hidden pauses, and the ORMs.

## Changed tests

| Change | Weaker? |
|---|---|
| `ToleratesTransientFaults` left the ThreadSanitizer run. | No. It is a simulation on one thread, and the other runs keep it. |
| The planted bug `unchecked_later_request` (0c98ad29) | No. It still makes a later request skip its wait, and must still be reported as `unconfirmed read`. |
| `migration-checks-only-affected-keys.slow.js` and `open/client-77` were removed. | Slightly. Their replacement counts pages and has more statements, but no longer runs a key check past `read_statement_timeout`. |
| `open/transaction-02` to `05` were removed. | No. Each has a `ConcurrentTransaction` test. |
| `PeerCache.AFaultyPeerCostsOnlyABoundedWait` reads two rows. | Slightly: a slow peer may now get one more read, its probe. The time limit is the same. |
| `CongestionWindowTest` lost `WereWorkersSaturated`. | No. That mechanism is gone, and `BusyWorkerDropsTheHedgesOfWideRoundsFirst` tests its replacement. |
| A fork's allocation in `DiskCacheTest` may be two sectors. | No. It has a second fork, and still one sector for each. |
| `UnreachableBucket.*`, the shell's exit code 75, `Server-Timing`, the peak's report | No. They keep their cases and add some. |
| Tests of missing functions use other names. | No. `open/ops-50` now edits the old export to keep its function missing. |
