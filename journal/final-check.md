# Independent check of the final code

The [fifth check](#fifth-check-of-1615a32) is the latest. Each section describes the code of its own commit.

Earlier fault runs predate the last fixes, so the check was repeated on a release build of commit
6ca49f8. It found no lost write and no wrong read.

## Simulation

Seeds 1,000,000 to 1,099,999, each run once: **0 of 100,000 failed**. They took 11,851 CPU-seconds
on 16 VMs of 8 cores and gave 100,000 distinct trace hashes.

| Events | Count |
|---|---|
| Faults | 1,196,291 |
| Writes: acknowledged, refused, unknown outcome | 4,353,547; 468,938; 317,381 |
| Reads: primary, replica, linearizable on a replica | 12,714,150; 1,642,868; 79,396 |
| Exports, imports, forks, restores | 468,197; 254,500; 42,053; 22,978 |
| Sleeps, moves, deletions | 201,460; 198,457; 58,534 |

## History checker on separate machines

Three regions with round trips of 80, 130 and 150 ms. Each had two node VMs of 4 cores and one VM for
`wakedb store --profile express`. Two clusters, with default and `short` settings, shared these VMs
and their faults. Each workload had 3 databases and used pipelines, cursors and WebSockets on all six
nodes, with a JWT. A power loss kills a VM's processes and drops their unsynced writes.

| Fault | Schedule A | Schedule B |
|---|---|---|
| Power loss | One node; all stores; two whole regions in turn | One store; a node, then its store; all nodes and stores; one whole region |
| 30 s pause | One node | Three nodes, two at once |
| Partition, 12 to 15 s | One region; one-way from a node; one-way to a node | Three nodes from the rest; one-way from the stores to three nodes |
| Wall clock | +2 days and -3 hours on one node each, and back | The same |

| Seed | Settings | Schedule | Load (s) | Operations | Writes: acknowledged, refused, unknown | Violations |
|---|---|---|---|---|---|---|
| 9101 | default | A | 200 | 360,666 | 24,688; 910; 1,328 | 3, see below |
| 9102 | short | A | 200 | 315,188 | 18,207; 800; 1,409 | 3, see below |
| 9103 | default | A, launched 39 s into it | 161 | 293,476 | 21,787; 806; 1,354 | 0 |
| 9104 | short | A, launched 39 s into it | 161 | 273,110 | 14,658; 667; 1,055 | 0 |
| 9105 | default | B | 180 | 315,242 | 22,981; 1,047; 4,791 | 0 |
| 9106 | short | B | 180 | 276,056 | 19,665; 1,009; 4,923 | 0 |

These are all the runs. None lacked required coverage. The nodes logged 41 takeovers, 16 fenced
streams and no error, and no process exited by itself.

## What failed

- **Seeds 9101 and 9102 failed with 3 `integrity` violations each, from a set-up error.** The
  checker's `sqlite3` command (3.40) loaded the server's newer library and refused to start. All six
  events contain "SQLite header and source version mismatch", and those six exports are unchecked.
  The command was replaced 44 s into the runs. Every later export passed, including the final ones.
- **A fast wall clock refuses a valid restore. Not fixed in the code.** With default settings, the
  node that was 2 days ahead twice answered a fork at a token less than 2 minutes old with 400
  "outside the retention period". `fork_point.cc` compares the commit time with that node's clock.
  Nothing is lost, but a 400 is not retryable, so `error-contract` depends on wall clocks for this
  request. The checker accepts every such 400. Five more occurred with `short` settings, each in a
  request that lasted longer than the 3 s retention period.

## Promises that this record does not check

The five promises of the design map to `durability`; `single-writer`; `prefix`, `bounded-staleness`
and `min-token`; `session`; and `no-effect` and `error-contract`. Other tests cover some of the following.

| Promise | Gap |
|---|---|
| No wrong answer under overload | Each cluster served under 4,000 operations/s. No memory pressure or mass wake. CPU overload was only simulated. |
| Databases of 2 to 20 GB | All databases were small. |
| Any S3-compatible store | Only `wakedb store` and the simulated store. |
| Restore within `retention_period` | The history checker cannot detect early expiry, and does not fork at a timestamp. |
| Import, deletion, clock drift, full disks, linearizable reads on replicas | Checked only in the simulation. |
| Clocks that count during a pause | Processes were frozen. No VM was suspended. |
| Garbage is deleted | Only that collection destroys no live data. |
| SQL compatibility | One schema. No schema change, `VACUUM` or temporary table under faults. |
| Authorization, TLS, limits, drivers, the TypeScript client | One valid token, plain TCP and the checker's own client. |
| Latency and cost | Not measured. |

## Review of changed tests

By reading the changes; no mutants were run.

| Commit | Test | Verdict |
|---|---|---|
| bf838f6 | `tests/sql/limits_test.cc` | **Weaker**: every build accepted a CPU time refusal at any depth. 0ea67ca restores the assertion except under ThreadSanitizer, where a stack overflow at depth 500 or less still fails. |
| 94aa435 | `tests/bench/load_test.cc` | As strict: one exact error code, the documented one, and the same retry count. |
| 52c73be | `CheckDatabase` in `tests/collection/fault_test.cc` | Stricter: it replays each new write on reference SQLite, compares all tables, and detects lost, repeated and refused writes. An unchanged LSN still requires identical bytes. |
| ddda373 | `tests/storage/disk_cache_test.cc` | As strict: the expected GET counts are unchanged, and only the disk cache can give 0. |

## Second check, after the performance changes

The event loop, SQLite's page cache, the log (A6), the store scheduler, admission and takeover changed after 0.1.0, so the
check was repeated on a release build of 225feb1. It found no lost write and no wrong read. **One simulation seed failed:
it violated `error-contract`, and has been fixed since.** Commit 0a916b1 came later, and only the last row of the fault runner's table covers it.

### Promises and their checks

"Histories" and "simulation" are the runs below. The other tests were mapped by name, and were not run for this check.

| Promise | Checked by | Not checked |
|---|---|---|
| Design 1, 2: `durability`, `single-writer` | Histories, simulation; models | Faults on databases of gigabytes, or on Amazon S3 |
| Design 3: `prefix`, `atomicity`, `snapshot`, `linearizability`, `bounded-staleness`, `min-token`, `token-order` | Histories, simulation | A suspended VM. Clock drift is only simulated. |
| Design 4: `session` | Histories, simulation | Histories have no temporary tables. |
| Design 5: `no-effect`, `at-most-once`, `error-contract` | Histories, simulation | The history checker accepts every 400 that names retention. |
| `existence`, `progress`, `copy-freshness`, `integrity` | Histories, simulation | Import and deletion under faults are only simulated. |
| Hot databases: linearizable reads on replicas; hand-offs and declined wakes | Histories on separate machines, simulation | |
| A saturated thread is fair, and answers 429 after `admission_timeout` | Histories on separate machines (refusals); `RealRuntime` (fairness) | The random simulation admits every query. A directed test of this 429 was added later, in `Admission`. The queue limits of 16,384 and 4,096 are untested. |
| A full store link refuses new wakes | Histories with a bandwidth limit; `StoreOverload`, `SaturatedLinkTest` | The exception during a drain (0a916b1) has a directed test, but no history with a full link. |
| Memory thresholds | `MemoryLimit` | No history under memory pressure |
| Schema changes and `VACUUM` keep answers right | Histories 9203 and 9213; `SqlitePageCacheTest`, `ClusterDifferentialTest` | No `VACUUM` was acknowledged in 9213. |
| A replica that is cut off serves the bounds that it can prove | Histories, simulation; `Replica` | Histories do not check the stated lag. |
| Restore at a token or timestamp, also with a fast wall clock | Histories (tokens); `Restore` | Timestamps on real processes under faults |
| Collection keeps live data and deletes garbage | Histories with `short` settings (live data); `Collection`, `CollectionUnderFaults` | The default periods in real time |
| Damage gives an error that names the object | `DamageTest`, `fuzz`; the disk faults of the runner | |
| 0.1.0 and this version share a cluster and their data | The runner with mixed versions; `store_compatibility.test.js` (old data) | **No test in the repository runs 0.1.0.** |
| API, tokens, TLS, size limits, drivers | `tests/server`, `tests/http`, `tests/e2e` | Histories use one token, plain TCP and their own client. |
| Latency and cost | Benchmarks | Not measured here |

### Simulation

Seeds 2,000,000 to 2,179,999: **1 of 180,000 failed.** All trace hashes are distinct.

| Events | Count |
|---|---|
| Faults | 2,155,221 |
| Writes: acknowledged, refused, unknown outcome | 7,837,733; 872,795; 544,460 |
| Reads: primary, replica, linearizable on a replica | 22,734,873; 2,968,273; 142,471 |
| Exports, imports, forks, restores | 843,888; 457,491; 76,354; 41,744 |
| Sleeps, moves, deletions | 359,620; 357,012; 105,500 |

**Seed 2110749: a valid move got 400 "primary_region eu has no node". It is fixed.** Two regions with one
node each share a bucket. Both nodes are down for 11 minutes. `us-0` restarts first, and `ListHeartbeats` omits `eu-0`, whose
heartbeat is older than `kMaxListedAge`. The move arrives 0.45 s before `us-0` learns that `eu-0` has restarted.
`ValidateSettings` accepts only a region that has a `region_store` entry or a known node. Nothing is lost, but a fault
caused an error that is not retryable. Version 0.1.0 has the same logic. A 503 would keep the guarantee, and would make
a misspelled region retryable.

The fix asks the store: if the view lacks the region, one LIST of `nodes/<region>/` decides, and a failed LIST is retryable. That alone would fail
again after an hour, when old heartbeats are deleted, so the newest heartbeat of each region is now kept. This needs no new object format. The
cost is that a retired region stays valid until its heartbeat is deleted manually. The seed passes, and `RegionValidation` covers outages of 11 and
180 minutes. The membership test of heartbeat deletion now has two dead nodes in the region, and requires that only the older heartbeat is deleted.

### History checker on separate machines

Two regions with a round trip of 80 ms. Each had three node VMs of 3 cores and a store VM, one with the profile `standard` and one with
`express`. Two clusters, with default and `short` settings, shared these VMs and their faults. Eight workloads ran at once for about 7 minutes,
with pipelines, cursors and WebSockets on all six nodes.

`wrk` saturated the two clusters in turn with unrecorded reads of the recorded databases. Each 55 s cycle had 25 s of 400 connections per node
on two databases, then 14 s of 5,000 connections per node on 16.

| Fault | Targets |
|---|---|
| Power loss | One node, three times; one store; both stores; all nodes and stores |
| 30 s pause | Four nodes, two at once |
| Partition, 13 to 14 s | The regions; two nodes from the rest; one-way from a node; one-way from the stores to two nodes |
| Bandwidth | One node at 5 Mbit/s for 30 s, another at 10 Mbit/s for 35 s |
| Wall clock, 190 s | +2 days and -3 hours on one node each |

| Seed | Settings | Databases | Operations | Writes: acknowledged, refused, unknown | Violations |
|---|---|---|---|---|---|
| 9201 | default | 3 | 327,398 | 24,578; 3,126; 2,634 | 0 |
| 9202 | default | 3 | 328,016 | 27,481; 3,225; 2,667 | 0 |
| 9203 | default | 2, with schema changes | 226,978 | 16,623; 891; 1,735 | 0 |
| 9204 | default | 30 | 798,514 | 174,317; 6,688; 7,003 | 0 |
| 9211 | short | 3 | 291,315 | 17,224; 1,983; 2,169 | 0 |
| 9212 | short | 3 | 296,227 | 20,198; 2,006; 2,354 | 0 |
| 9213 | short | 2, with schema changes | 208,228 | 10,525; 781; 1,760 | 0 |
| 9214 | short | 30 | 793,220 | 176,361; 4,439; 6,932 | 0 |

- These are all the runs, and none lacked required coverage. All 307 exports of databases and 483 exports of forks were checked.
- The histories contain 31,475 `OVERLOADED` refusals and 8,461 linearizable reads that replicas served.
- A separate client completed 157 `CREATE`, `DROP` and `REINDEX` statements, some without effect, and 9 `VACUUM`s.
- The nodes logged 119 takeover starts, 25 fenced streams, 119 hand-off attempts and no error. No process exited by itself.
- With default settings no restore was refused, so the first check's fault with a fast wall clock did not recur. Ten were refused with the
  3 s retention period of `short`. Three of those requests took over 13 s. The other seven named a token of the primary whose clock was
  3 hours behind, which shortens retention as documented.

### Fault runner

Every run had all faults, `--overlap` and its own VM of 8 cores.

| Seeds | Build | Settings | `--duration-s` | Operations | Violations |
|---|---|---|---|---|---|
| 9300, 9302, 9310, 9312 | 225feb1 | default | 270 | 2,894,560 | 0 |
| 9301, 9303, 9311, 9313 | 225feb1 | short | 270 | 2,658,126 | 0 |
| 9304, 9305, 9314, 9315 | 0.1.0 or 225feb1, at random at each start of a node | short for odd seeds | 270 | 3,094,971 | 0 |
| 9320 to 9325 | With the change of 0a916b1 | short for odd seeds | 100 | 1,774,592 | 0 |

**Seed 9300 ran twice.** The first attempt ended before its workload began, because a node's port was in use. The runner assumed that
ports 10,000 to 30,000 are not ephemeral, and on these VMs those from 16,384 are. Later runs used a copy that selects ports below 16,384.
The runner now reads `ip_local_port_range` and selects ports outside it.

### The checker can fail on this data

Each mutation changes one event in a copy of history 9203. The unchanged copy has no violation.

| Mutation | Reported |
|---|---|
| The final log lacks its last write | `durability`, `prefix` |
| The final log repeats a write | `at-most-once` |
| A committed write is recorded as a 429 | `no-effect` |
| An old state in a linearizable read | `linearizability` |
| An old state in a read with a 500 ms bound | `bounded-staleness`, `session` |
| An old state in a token chain | `min-token`, `session` |
| An old state in an export | `copy-freshness` |
| An old state in a fork's export | `copy-freshness`, `snapshot` |
| A read's hash is off by one | `prefix` |
| A read's total is off by one | `atomicity` |
| An export fails `integrity_check` | `integrity` |

## Third check, after connection migration and the waiter limit

The check was repeated on a release build of 3501775. It found no lost write and no wrong read. **The review found one fault, a
leak of fibers, which that commit fixes.** A node also exceeded the smallest `memory_limit` by 9%, which is not fixed.

### Review

**4fbe903 leaked a fiber for each query that ended during a claim.** The fiber released the query's waiter permit when the claim
ended, and lived until then or until `request_timeout`. A read with a staleness bound does not wait for the claim, so nothing bounded these fibers.
With the manifest's PUT stalled, 8 s of such reads on 16 connections raised a node from 17 to 1,604 MiB. Before Linux 6.13 it would have
aborted at about 32,000 fibers, which was not tested. Now the primary holds the permits in a list, and the same run reaches 19 MiB.
`WaiterLimit.KeepsNothingForQueriesThatEndDuringAClaim` fails on the old code. The simulation does not count fibers, and passed with the fault.

**dfe0b7d, which moves HTTP connections between threads, showed no fault.**

| Concern | Finding |
|---|---|
| Lost input | A connection moves only when its reader is empty, and `EPOLL_CTL_ADD` reports bytes that arrived meanwhile. Without the first condition, `KeepsPipelinedRequests` fails. |
| TLS | Buffered records move with the socket. Each call clears the thread's OpenSSL error queue first. |
| Lifetimes | The new fiber owns the socket and the server's state. The old fiber's destructors access neither. |
| Drain | A moving connection has no running handler, like any idle one. |
| Streams, batons, transactions | They belong to the node's stream table, and could already continue on another connection and thread. |

### Promises and their checks

The five promises of the design and the 17 guarantees are unchanged, and so are the rows of the second check's table that are omitted here.
Named tests were mapped by name. Only those in `tests/database` were run for this check.

| Promise | Checked by | Not checked |
|---|---|---|
| Design 1 to 5, and every guarantee | Histories, simulation | Amazon S3, faults on databases of gigabytes, a suspended VM |
| A client does not notice that its connection moves | Histories, also over TLS and with sanitizers; `ConnectionMigration` | The checker accepts a broken connection as an unknown outcome. |
| Past `max_waiting_queries`, queries get 429 | Histories; `WaiterLimit` | |
| Memory thresholds refuse requests, and answers stay right | Histories with `constrained` settings; `MemoryLimit` | |
| TLS for clients and peers | Histories with `constrained` settings | TLS to the store under faults |
| Runahead, read-ahead, packs and cancelled hedges change no answer | Cold queries under faults, compared with SQLite | One schema of 90 MiB |
| 0.1.0 and this version share a cluster and their data | `upgrade.test.js`, if `PREVIOUS_WAKEDB` is set; `store_compatibility.test.js` | The histories with mixed versions were not repeated. |
| `VACUUM` keeps answers right | `SqlitePageCacheTest`, `ClusterDifferentialTest` | The histories with `VACUUM` were not repeated. |

### Simulation

Each range ran until a time limit.

| Build | Seeds | Count | Failed |
|---|---|---|---|
| dfe0b7d | 3,000,000 to 3,011,870 | 11,871 | 0 |
| 3501775 | 3,100,000 to 3,208,426; 3,300,000 to 3,343,671; 3,400,000 to 3,456,667; 3,500,000 to 3,557,174; 3,600,000 to 3,662,567 | 328,510 | 0 |

### Fault runner

Every run had `--overlap --duration-s 270`, and up to six shared one machine. "Bursts" are unrecorded reads from `wrk` on a random node.
In the "forced" builds a connection moves after two of three responses, whatever the load. The sanitized runs had only `kill`, `terminate`,
`isolate`, `short-pause`, `partition-regions` and `store-faulty`. Counters were sampled every second, so they are lower bounds.

| Seed | Settings | Variant | Operations | Writes: acknowledged, refused, unknown | Migrations | Violations |
|---|---|---|---|---|---|---|
| 9400 | default | | 631,979 | 64,227; 2,703; 8,341 | 413 | 0 |
| 9401 | short | | 608,323 | 58,377; 2,507; 6,482 | 519 | 0 |
| 9402 | default | Bursts | 586,115 | 57,431; 2,658; 8,439 | 2,211 | 0 |
| 9403 | short | Bursts | 641,377 | 60,990; 2,926; 6,927 | 2,159 | 0 |
| 9404 | default | Bursts | 717,428 | 82,458; 3,326; 8,402 | 2,237 | 0 |
| 9405 | short | Bursts | 677,264 | 60,379; 3,370; 8,637 | 1,985 | 0 |
| 9411 | short | Forced | 558,582 | 52,337; 2,897; 10,380 | 345,322 | 0 |
| 9413 | short | Forced, `tsan` | 127,775 | 2,208; 1,983; 11,410 | 57,916 | 0 |
| 9415 | short | Forced, `asan` | 624,341 | 38,385; 1,828; 9,532 | 392,486 | 0 |

### History checker on separate machines

Two regions with a round trip of 80 ms. Each had three node VMs of 4 cores and a store VM, with the profile `standard` or `express`.
Three clusters shared these VMs and their faults, each with a disk cache of 1 GiB. `constrained` means TLS for clients and peers, a
`memory_limit` of 256 MiB and a `max_waiting_queries` of 8. `wrk` loaded the clusters in turn with unrecorded reads on 6 to 1,500 connections
per node, and the constrained one also with results of 900 KB.

| Fault | Schedule A, 320 s | Schedule B, 210 s |
|---|---|---|
| Power loss | One node, twice; one store; both stores; all nodes and stores | A store and a node while another node is paused; an isolated node |
| Pause | Three nodes for 30 s, two at once | A node for 30 s; a store for 10 s |
| Partition, 14 s | The regions; two nodes from the rest; one-way from the stores to two nodes; one-way from a node | One node; one-way between the regions |
| Wall clock | +2 days and -3 hours on one node each, and back | The same |
| Other | | One node at 10 Mbit/s for 35 s. SIGTERM on two VMs, where SIGKILL after 10 s interrupted three of the six drains. |

| Seed | Settings | Schedule | Databases | Operations | Writes: acknowledged, refused, unknown | Violations |
|---|---|---|---|---|---|---|
| 9501 | default | A | 3 | 532,511 | 46,773; 1,764; 5,359 | 0 |
| 9502 | default | A | 20 | 1,196,202 | 211,539; 4,821; 13,750 | 0 |
| 9503 | short | A | 3 | 484,866 | 29,035; 1,566; 5,666 | 0 |
| 9504 | short | A | 20 | 1,182,086 | 182,007; 5,092; 12,402 | 0 |
| 9505 | constrained | A | 3 | 510,553 | 40,901; 6,282; 3,480 | 0 |
| 9506 | constrained | A | 3 | 497,108 | 40,883; 6,649; 3,433 | 0 |
| 9511 | default | B | 3 | 369,925 | 31,264; 1,159; 2,711 | 0 |
| 9512 | default | B | 20 | 758,099 | 135,260; 2,961; 7,587 | 0 |
| 9513 | short | B | 3 | 291,304 | 16,670; 905; 2,860 | 0 |
| 9514 | short | B | 20 | 692,107 | 109,894; 2,863; 7,625 | 0 |
| 9515 | constrained | B | 3 | 336,534 | 28,957; 3,752; 3,193 | 0 |
| 9516 | constrained | B | 3 | 300,450 | 26,300; 4,784; 3,316 | 0 |

- None lacked required coverage. The histories contain 49,039 `OVERLOADED` refusals.
- With the unrecorded load, the nodes moved 173,277 connections, and refused 225,526 queries for CPU, 182,381 past `max_waiting_queries`,
  and 223,750 allocations, wakes and queries for memory.
- The nodes logged 116 takeover starts, 28 fenced streams and no error. No process exited by itself.
- 19 restores were refused, all with the 3 s retention period of `short`. Ten of those requests took longer than 3 s. The other nine came
  while a clock was 3 hours behind, and were not traced.

**Cold queries.** During both schedules, a separate client queried forks of an imported 90 MiB database on the default and constrained
clusters, mostly after a sleep with `drop_cache`. It ran lookups, joins, ranges, descending scans, long index lookups, `CREATE INDEX` and
`CREATE TABLE ... AS`. All 1,023 answers matched SQLite 3.40 on the original file, and all 12 final exports passed `integrity_check`.
With 40 values changed in the reference file, the client reports wrong answers.

### What failed

- **Resident memory reached 279 MiB with a `memory_limit` of 256 MiB** in schedule A, and 254 MiB in B. The cause was not investigated.
  The limits page names work that the thresholds do not count.
- **`PRAGMA quick_check` of the 90 MiB database reached the 60 s statement timeout** in 4 of 6 runs on the constrained cluster, and in none of 6
  on the default one. On an otherwise idle node it took 8 s with a large cache, 9 s with 65 MiB, and timed out with 8 MiB, after 254,000
  evictions. So the probable cause is a cache much smaller than the database.
- **A trial of the set-up on one machine, without faults, failed.** Its cold client (seed 9433) took that timeout for an unexpected error and
  retried until the trial was stopped. It now counts the timeout, and checks an export too. The trial's other cold clients (9431, 9435) passed.
  Its histories (9421, 9423) had no violation in 179,656 operations, but lacked the required unknown outcomes.

## Fourth check, of 0.2.0

The last runs used a release build of 1633c00. No run on that commit found a lost write or a wrong read. **One `error-contract` violation on it
was explained and fixed only later.** The runs on separate machines used the earlier commit 6bae9c7, and were not repeated.

### Faults

| Fault | Found by | State |
|---|---|---|
| A commit's prefetch of free pages copied the request's wait handler into a detached fiber, which could call it after the request was destroyed. Two changes were each correct alone. | Review. It was not reproduced in a cluster. | Fixed by 6bae9c7. Its test fails on the old code. |
| A token issued directly after a revocation was refused, 14 times. The response left exactly at a whole second, and one node's clock was 44 ms ahead of the issuer's. On one machine this cannot occur. | Histories on separate machines | Fixed by 4995449, with a margin of 250 ms. It has a unit test, but did not run on separate machines. |
| A database that was purged during its relocation returned from its previous bucket. | Seed 23007804 on "650b4a6+", which is 650b4a6 with the change of 4995449 | The design review had fixed it in a9c7ac3. With only that change, the seed's log is identical up to the purge, and it passes. |
| A database that had returned to its first bucket could not be undeleted, twice. | History 94241 on the same build | The symptoms match the fault that the design review fixed in 4620d0a. It did not recur. |
| **A `DELETE` got 404 although the database had just answered a read**, and no attempt of that deletion had an unknown outcome. | History 95240 on 1633c00, once | Fixed by 049b189. The history and logs were lost with their VM before they were read. |

`OwnerControl::DeleteDatabase` repeats its request to the owner. If an earlier attempt completed meanwhile, the owner answered `kNotFound`, which the loop
returned to the client instead of reading the tombstone. A deletion with purge then erased nothing.
`Deletion.SucceedsIfItsFirstRequestToTheOwnerCompletesDuringTheSecond` reproduces that in 2 of 40 timings on the old code. Without the history, it is not proven
that this was the cause in 95240. The fifth check saw no recurrence in 1,665 deletions.

The review read the code of the third and fourth faults, and missed both. Commit 4995449 overwrote the test
`DatabaseAccess.StalenessBoundIsAtMostTheAgeOfTheToken` by mistake, and 2e36681 restores it.

### Promises and their checks

| Promise | Checked by | Not checked |
|---|---|---|
| Design 1 to 5, and the 17 earlier guarantees | Histories, simulation | Amazon S3; a suspended VM; power loss after 6bae9c7, and so with the last changes of takeover |
| An aborted or lost transaction commits nothing | `--sessions`: `@libsql/client` over HTTP and WebSocket, and batons sent to random nodes | Other drivers under faults; temporary tables |
| A trap commits nothing | `--traps`, hostile databases | |
| Optimistic writes and checkpoints change no result | `--large-table-mib`, whose exports are checked row by row | The histories did not count re-executions, and have no FTS5 table. |
| A hostile guest cannot commit on a stale base | `OptimisticWrite.GuestThatSkipsTheExclusiveLockCannotCommitOnAStaleBase` | That test was not run against a build without the guards. |
| `lifecycle`, `revocation` | `--lifecycle`, simulation | Concurrent clients and timestamps on real processes; that a purge erases the objects |
| Relocation loses nothing | Moves in every history, simulation | The relocation of 1.1 GiB was deferred 16 times because the database was in use, and its completion was not checked. |
| A rolling upgrade from ba81c77 | `--previous-binary` | The optional clients beside old nodes; that the format level rose in these runs |
| Databases of gigabytes | 1.1 and 1.9 GiB with schema changes | 20 GB. Only one `VACUUM` was seen acknowledged, in 29 s at 1.1 GiB, and not on 1633c00. |

### Simulation

| Build | Seeds | Count | Failed |
|---|---|---|---|
| d379ea4 | From 19,000,000 | 40,000 | 0 |
| 4550d09 | From 21,000,000 | 30,000 | 0 |
| 650b4a6+ | From 23,000,000 | 30,000 | 1, see above |
| 1633c00 | 22,000 from each of 24,000,000 and 24,100,000; 9,500 from each of 24,200,000 to 24,700,000 in steps of 100,000 | 101,000 | 0 |

### Fault runner

Each cell has the operations, and the violations if there were any. The runs lasted 157 to 332 s, and all but the largest had `--overlap`.
Those on 1633c00 shared their VMs with the simulation.

| Variant | 4550d09, or 6bae9c7 (*) | 650b4a6+ | 1633c00 |
|---|---|---|---|
| Default | | 463,849 | 365,102 |
| Lifecycle and sessions, `s3` over TLS | 398,747 | 361,446 | 309,553; **1** |
| Lifecycle and sessions, `short` | 397,752 (*) | 340,002; **2** | 321,871 |
| Cold writes and schema changes, `short` | 358,400 (*) | 414,161 | 329,906 |
| MinIO, traps, hostile databases | 408,690 | 382,878 | 357,630 |
| Overload: 600 CPU-bound clients, 512 MiB, `s3` | 248,182 | 284,707 | 266,998 |
| Upgrade, default | 492,511 | 502,991 | 428,875 (a) |
| Upgrade, `short` | 426,749 | 396,052 | 329,390 |
| 1.1 GiB, or 1.9 GiB on 650b4a6+ | 213,036 | 159,968 (b) | 147,428 (c) |

**Three runs failed for missing coverage, and were not repeated.** (a) ended before every node was upgraded. (b) had no successful verification: one met
a stopped node, and one exceeded the client's 45 s timeout. The next run therefore returned to 1.1 GiB. (c) had no successful sleep.

Six runs of the unchanged checker on d379ea4 (2,934,884 operations) and two short trials had no violation. Two runs did not start because of a wrong flag.

### Separate machines

Commit 6bae9c7 ran on five node VMs and two store VMs in two regions, as two clusters: default settings on `s3` over TLS, and `short` on `express`.
Power was lost on two nodes, on the catalog's store for 35 s, and on all nodes and stores. Then the regions were partitioned for 14 s.
Four histories had 1,185,922 operations. Their only violations were the 14 refused tokens.

### The new clients can fail

| Planted bug | Reported |
|---|---|
| The token's time of issue is dropped | `revocation` |
| A resumed stream forgets its lost transaction | `atomicity`, `error-contract` |
| A rolled-back transaction is not marked as aborted | `atomicity` |
| A restore skips pages | `lifecycle` |

### Review of changed tests

By reading; no mutants were run. The tests that were removed with the old runahead and layer format were not reviewed.

| Commit | Change | Verdict |
|---|---|---|
| 50620d7, edded5b | `OnlyAWorkerWithoutSpareCpuShedsWakes`: a refusal within 1,550 ms instead of 510 ms, with another way to starve the worker | **Weaker.** The limit was raised twice to follow the policy, so a refusal can now take three times as long. |
| 4550d09 | The same test: the limit of 250 refusals applies to the mean of four seeds | **Weaker.** Seed 1 gave 251, and the mean hides that. The other assertions now cover four seeds. |
| 50620d7 | `ZeroAdmissionTimeoutDisablesTheWaitOfALinearizableRead` is deleted | **Weaker.** The remaining test of a zero timeout has no read on a replica. |
| 50620d7 | `AdmitsTenantsRoundRobinBetweenStartedWork` is deleted | `RunQueueTest` has cases for the same subject. Only their names were read. |
| 50620d7 | `WaiterLimit`: 6 waiters instead of 3 | Exact counts for the new policy, but the node's limit is no longer reached, so the first query of another database is not tested there. |
| 50620d7 | `MemoryLimit`: 78% instead of 80% | As strict: the assertions are unchanged. |

## Fifth check, of 1615a32

Speculation, warm connections, hedges, wake packs, admission and takeover changed after 6e4964c, so the check was repeated on commit 1615a32.
**Its 33 histories, with 8,948,432 operations, have no violation and lack no required coverage. None of 104,000 fresh simulation seeds failed.**
Six more histories were lost unchecked with their VM, and were repeated with the same seeds.

Parts of the same matrix ran on seven earlier builds while the changes were being made: 61 histories, of which the 8 below failed, and 116,000 seeds, of which none did.

### What failed

| Failure | Runs | Cause and state |
|---|---|---|
| **A busy database of 1.1 GiB was not relocated in 140 s.** | 100011 and 100012 on 8140b29 | A fault of the product, fixed by eb2c7ad. See below. |
| A restarted node exited. | 100005, 100007 and 100013 on 8140b29 | `clock-jump` had set its clock 40 days back, so the local store's certificate was not yet valid. Two of the three logs name that. 42720fc backdates the certificate. |
| One `error-contract` violation | 100103 on 8140b29 | After a power loss, the workload closed a driver at its own 45 s timeout, and took the resulting error for the server's. 42720fc records it as an unknown outcome, as for the other clients. |
| The workload ended with `ENOSPC`. | 100410 and 100413 on 9191dbd | The data of the failed runs above had filled the VM's disk. |
| The client VM was lost after about 330 of 340 s. | The first attempt of 101100 to 101105 on 1615a32 | The cause is unknown. The nodes' logs have no error and no exit. |

A 20 s trial of the new clients lacked a successful move, and had no violation.

**Relocation starved.** An attempt delayed new requests, and gave the running ones 1 s to end. Transactions from another region and cache misses in the old bucket
kept the write queue 2 to 7 s long, so every attempt failed, and the misses stayed remote. The switch happened only when the load ended.

| Option | Verdict |
|---|---|
| Release as a move does, and roll back what is open after 5 s | Not built: background work would fail clients' transactions. |
| A fixed wait of `request_timeout` | Not built: each attempt beside a long transaction would stall reads for 10 s. |
| **Wait while requests end and commits continue in each second, up to `request_timeout` plus 1 s** | Chosen. All 10 later relocations of 1.1 GiB under load took 51 to 68 s. Reads wait once for the whole queue. |

`Relocation.WaitsForALongWriteQueue` fails on the old code. A database that always has a long transaction or a session with temporary objects open still waits.

**A node took 90 s to start beside a saturated store. Not fixed.** That was in the lost attempt, where three stores, two with TLS, shared one core. The node became ready
only after the clients had stopped. In the repetition that core had no idle time, and starts took up to 16 s. With 8 cores for the stores, every start took less than 3 s.
Whether the nodes' reconnections prolong such a saturation was not investigated.

### Promises and their checks

| Promise | Checked on 1615a32 by | Not checked |
|---|---|---|
| Design 1 to 5, and the 19 guarantees | Histories, with power loss; simulation | Amazon S3; a suspended VM; TLS for clients and peers under faults |
| Runahead, stops at a miss, packs and hedges change no answer | 44,003 checked cold reads and 69,418 FTS5 searches under faults; the comparison with SQLite below | The histories do not count passes. |
| An aborted, lost or trapped transaction commits nothing | `--sessions`, with 3,567 commits of `@libsql/client`; `--traps` | Other drivers under faults; temporary tables |
| `lifecycle`, `revocation` | `--lifecycle`. On separate machines: 958 restores, 440 undeletions, 453 writes with a token issued directly after a revocation. | Concurrent lifecycle clients of one name; timestamps; that a purge erases the objects |
| A rolling upgrade from ba81c77 | Two histories in which all five nodes were upgraded and the format level rose to 2; `upgrade.test.js`, with its rollback; `store_compatibility.test.js` | Drivers and lifecycle clients beside old nodes |
| Databases of gigabytes | 1.1 GiB under all faults, with 4 sleeps, 5 moves, 4 verifications and 27 acknowledged schema changes and bulk writes. Without faults: a `VACUUM` beside the clients, in 50 s, then a sleep. | 20 GB. No `VACUUM` of that size was acknowledged under faults. |
| Relocation completes and loses nothing | 1.1 GiB under load, there and back, with and without schema changes | Its completion under faults at that size |
| No wrong answer under overload | 600 CPU-bound clients; 40 databases on nodes of 256 MiB | A history during a storm of thousands of wakes |
| Preallocated memory changes no answer | The default cluster on separate machines | |

### Fault runner

Each run had faults for at least 200 s, and those with all faults had `--overlap`, except the largest. No sanitizer reported anything, and only the runs with traps logged errors.

| Variant | Seeds | Operations |
|---|---|---|
| Default | 101001 | 578,237 |
| Lifecycle and sessions, `s3` over TLS | 101002, 101202 | 342,205; 304,608 |
| Lifecycle and sessions, `short` | 101003, 101203 | 517,498; 320,289 |
| Cold reads, FTS5 and schema changes, `short` | 101004 | 270,346 |
| The same on `s3`, with a disk cache | 101005, 101205 | 257,305; 265,189 |
| The same on MinIO, with traps and hostile databases | 101006, 101206 | 271,137; 262,756 |
| Overload, 512 MiB, `s3` | 101007, 101207 | 91,330; 107,156 |
| Upgrade, default | 101008 | 1,090,795 |
| Upgrade, `short`, with cold reads and FTS5 | 101009 | 636,349 |
| 1.1 GiB | 101010 | 244,234 |
| 1.1 GiB without faults: relocation; relocation with schema changes; `VACUUM` | 101011, 101012, 101014 | 82,791; 86,214; 45,123 |
| 40 databases, 256 MiB, `s3` | 101013 | 400,602 |
| Cold reads, FTS5 and four kinds of fault, `tsan`; `asan` | 101015, 101016 | 47,894; 159,502 |

The simulation ran seeds 40,000,000 to 40,103,999.

**Comparison with SQLite.** A busy database now ends a read at its first miss with an I/O error, and reuses the connection. A virtual table could keep state from such a read.
So 24 clients ran 20 query shapes on FTS4, FTS5, R*Tree, JSON and ordinary tables, with three page sizes, a cache of 16 MiB and a sleep every 2 s.
All 51,535 answers equalled those of SQLite on the imported files, as did 546,596 on earlier builds.

### Separate machines

Five node VMs of 2 cores and two store VMs ran three clusters in two regions: default settings on `s3` over TLS, the same with 256 MiB, and `short` on `express`.
Each cluster had one history with lifecycle clients and one with cold reads, FTS5 and schema changes, all with drivers.

| Fault in 340 s | Targets |
|---|---|
| Power loss | Two nodes in turn; each store; all nodes and stores; an isolated node; a node and its store |
| 30 s pause | One node, during a store's power loss |
| Partition, 14 s | The regions; one node |

| Seeds | Cores per store VM | Operations | Writes: acknowledged, refused, unknown | Violations |
|---|---|---|---|---|
| 101100 to 101105 | 1 | 1,235,997 | 39,747; 9,013; 20,410 | 0 |
| 101300 to 101305 | 8 | 1,330,875 | 52,845; 15,370; 16,321 | 0 |

The nodes logged 77 takeover starts, 4 fenced streams and no error. No process exited by itself. The fourth check's refused tokens did not recur.

### The new clients can fail

In a copy of the workload, the triggers skipped one write in 200 and the large table lacked one row in 500. The range, join, index, changed row and
full-text reads each reported `prefix`, and the export reported `integrity`.

### Review

The changes to `src` since 6e4964c were read as they were made, and the review reported no fault. It missed two performance regressions that their authors then found: a rewritten tree pack
lost its indexes (e0648cc), and repeated lookups displaced writers' pages (8e07136). It accepted as documented that a stray write could remain in a clone's memory for another database's clone. 795d407 clears it.

These are all the changes to existing tests' expectations, judged by reading.

| Commit | Change | Verdict |
|---|---|---|
| 64b5ecc | `OnlyAWorkerWithoutSpareCpuShedsWakes` has 510 ms and 250 refusals for each seed again. The test of a zero timeout on a replica is back, and `WaiterLimit` reaches the node's limit. | Stricter: it undoes what the fourth check found weaker. |
| da38b66 | Three bounds on the rounds of writes fall from 5, 9 and 10 to 3, 8 and 9. | Stricter |
| 2345337 | Tests that damage or delete a log slot turn summary slots off, because the copy would recover the record. | As strict: their assertions are unchanged, and a new test loses both the slot and its copy. |
| 3a5e0ce | `CancelsOnlyLargerGetsOverTls` expects the new default of 4 MiB. | As strict |
| 42720fc | The driver's timeout is an unknown outcome. | Made by this check, so not independently reviewed |
