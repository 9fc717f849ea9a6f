# Independent check of the final code of 0.4.0

The tester wrote none of the checked code. The whole check ran on 814737e3. One change of scheduling followed, and five runs were repeated on **d7ee9a6a**, the final code.
The machine's load was about three times its core count, so no latency was judged.

**No run lost a write, gave a wrong answer, leaked data or crashed a node. The check found no new bug.**

## The brief's three failures together

Five nodes in three regions, 90 and 180 ms from the first, used the `standard` store profile. Within one minute, 20,000 forks of a 2 GB database were each due to wake, a quarter of them by a write.
A fifth slept with a row of their own and a retained claim. One more fork was offered 5,000 writes/s and 200 reads/s, most of the reads in the distant regions, with bounds from 100 ms, tokens, or neither.
Its primary was paused for 30 s, and got 300 requests just before it resumed. Then all nodes were killed, and every database that had been sent a write was read back without a cache.

| Code | Threads in the first region | Requests | Acknowledged writes of the hot database, of 300,000 | Reads on its replicas | Wakes within 61 s | Violations |
|---|---|---|---|---|---|---|
| 77d28cda | 6, on 8 exclusive cores for all processes | 449,377 | 250,041 | 7,474 | 13,113 | 0 |
| 814737e3 | 3, on shared cores | 978,377 | 30,252 | 5,320 | 4,026 | 2 false reports |
| d7ee9a6a | The same | 780,968 | 82,101 | 5,891 | 5,982 | 0 |

**The offered load had the brief's numbers, but these nodes could not carry it.** So the runs show safety under overload, and not capacity.
Refused wakes were retried, and all 20,000 were answered within 110 to 285 s. The generator omitted up to 82,862 hot writes, while 2,500 were pending on their node.

The false reports were of `token-order`. A pipeline read the log and then ran a lookup, and its token named the later state of the lookup, as the API documents.
In 1,708 such reads beside writes, the token always named the last statement's state. The last run reads the log last.

## Records under faults

The workload, the promises and the checker are those of the [second check](second-check-of-0.4.0.md#records-under-faults): a hash chain in each database, both transaction modes, administration, jobs and backups.
Each run ends with a search for the markers of purged databases, the loss of the cluster, and the restore of every backup in a new one.

| Run | Requests | Acknowledged writes | Faults | Restores | Searched purges |
|---|---|---|---|---|---|
| A rolling upgrade from f749712, with ORMs* | 2,841 | 1,288 | 5 | 24 | 4 |
| The same on d7ee9a6a* | 5,007 | 2,315 | 6 | 25 | 9 |
| ORMs and drivers under kills, drains, pauses and store faults | 4,501 | 1,878 | 9 | 26 | 9 |
| The same on d7ee9a6a | 3,941 | 1,763 | 8 | 32 | 13 |
| A slow store, a failed path, an unreachable bucket, a dead region* | 3,064 | 1,203 | 6 | 23 | 5 |
| The same on d7ee9a6a* | 5,879 | 2,380 | 7 | 21 | 6 |
| First writes during takeovers: 32 manifest PUTs were held while their node was paused. | 6,492 | 2,589 | 9 | 27 | 12 |
| Dead regions, and old and damaged disks* | 3,929 | 1,557 | 8 | 30 | 7 |
| Stalled disks on ext4 | 9,552 | 4,151 | 8 | 31 | 21 |
| MinIO, without tokens or a search of its bucket | 9,435 | 3,800 | 14 | 37 | 20 |
| The `faulty` profile for both stores | 5,114 | 2,007 | 9 | 26 | 9 |
| Preallocated memory on two nodes | 6,427 | 2,679 | 11 | 32 | 19 |
| Reloads of TLS files | 7,350 | 3,097 | 4 | 39 | 23 |

\* The cluster was destroyed during further writes. The oldest write that a restore lacked was acknowledged at most 257 ms before that, with a `backup_interval` of 300 ms.

- **ORMs.** Drizzle on `@libsql/client` and on `@wakedb/client`, Prisma, `@wakedb/knex`, Kysely and `@tursodatabase/serverless` kept their connections. Each transaction computed the next row in the client,
  so a lost update would break the chain or a key. An eighth rolled back on purpose.
- **TLS.** Truncated, mismatched and missing files kept the previous certificate on both ports. New certificates and a new peer authority took effect, and a peer of the removed authority was refused.
- **The checker can fail.** It rejected 17 mutations of a real record, one for each of 17 rules. Both comparisons with plain SQLite reported altered expectations.

## Other scripts

| Subject | Cases |
|---|---|
| A 2 GB database, two forks and a restore, on both commits | 1,890 reads and scans equalled plain SQLite's, and 601 writes survived. Meanwhile caches were damaged and swapped, nodes killed, and the source purged. `integrity_check` and `verify` passed on a fork and on the restore. |
| Spellings of `COMMIT` and `ROLLBACK` | 11,983 random ones and 2,247 of plain words lost no update. On 77d28cda, the generator finds `transaction-08` 3 times in 2,466. |
| The second check's irregular requests, and new ones | 1,186 expectations. New are usage across the end of a year, a restriction's erasure of `cache_store`, deleted relatives of a restricted database, a crashed restore, sessions after a failed `COMMIT`, and `vector_top_k` against libSQL's distances. |
| The project's [history checker](../docs/history-checker.md) with a fresh seed, on the `s3` profile | 28,571 operations with `libsql`, the shell, restores in place, revocations and restricted tokens. It is not independent, and only it checked `snapshot`, sessions of streams and `revocation` under faults. |

Three reports of preparatory runs were not the product's faults:

- A node failed to start 3 times after a kill. The tester's proxy ran in the busy generator, and a trace showed that the node had closed most requests before the proxy read them. The harness now repeats such a start, which no later run needed.
- A purge stayed pending after a node was killed during a restore of its database. That takes `write_statement_timeout` and a minute, as documented. Later runs used 20 s.
- A peer port accepted a client certificate of a removed authority. Peers verify only the server's certificate, and the manual promises no more.

## Changes after 77d28cda

The source diffs were read against the promises, most closely those of transactions' ends, retries of expired sessions, the cancellation of restores, and the reuse of sandbox memory.
Only parts were read of the vector functions, the distinct types and the merged duplicates. The split of the WebSocket endpoint was compared as sets of lines.

| Changed test | Weaker? |
|---|---|
| `BusyWorkerDropsTheHedgesOfWideRoundsFirst` | No. Two utilizations follow the new curve, with the same counts and tolerance, and a backlog is added. |
| `WorkerLoadTest.*` | No. The choice of a less busy worker is gone, and its replacement has exact tests. |
| `VectorDistanceTest.EveryInstructionSetComputesTheSpecifiedBits` | No. It expects the new order of additions, still bit for bit. |
| `ProgramsThatMostlyWaitForPagesAreNotIsolated` | No. It has a new name, and a counterpart. |
| `open/settings-01` | No. It must now pass. |
| The history checker corrects one clock before its first takeover (dcf09062). | No. It does so only if all possible successors lead the store, and a region without an eligible node is outside `progress`. It ignores the peers' median, so it can correct an eligible node. |

## Simulation

The 100,000 fresh seeds from 120000000 ran on d7ee9a6a, the release's source. Seven failed, none with a lost write, a wrong answer or a leak. All three kinds are open, and in the [known issues](../docs/known-issues.md).

| Seeds | Failure |
|---|---|
| Five | [The purge of a name whose only import was cancelled gets 500](bugs/simulation-03-purge-of-cancelled-import.md). We read the logs of two. |
| 120000317 | A relocation stalls. The fix of [simulation-01](bugs/simulation-01-hand-back-stalls-relocation.md) did not remove this kind. Not traced. |
| 120097035 | A one-row `INSERT` gets `LIMIT_EXCEEDED` for its timeout while a node is down. Not traced. |

## Promises that no independent check covered

- Every latency and rate, and the three failures on nodes that carry that load. 20 GB databases, and backups at the fleet's size.
- Real AWS with its credentials, KMS and S3 Express. TLS to the store ran only in the project's history checker.
- The packaged binary, whose code `make optimize` lays out again, apart from six of these runs that were repeated on it afterwards: takeovers, drivers, regions, preallocation, the upgrade and a faulty store. Their 30,953 requests had no violation.
- The contents of a runahead clone's memory. Its lazy clearing was only read, because no request can see it.
- Hidden pauses and wrong clocks on this code, full disks on this code, and the alerts.
- The native `libsql` driver with this checker, and Better Auth, Payload, Mastra and LangChain.
