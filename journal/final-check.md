# Independent check of the final code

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
