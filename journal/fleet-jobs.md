# Jobs on many databases

## Problem

An operator migrated, moved or deleted a fleet with a loop in a client. The loop died with its machine, and could not tell whether a request that got 504 had applied its migration.

## Design

These jobs use the store and the reconciler of the [purge](purge-jobs.md).

| Question | Chosen | Rejected |
|---|---|---|
| When are the databases selected? | First, as names with ids, in immutable objects of up to 1,000. The total is then known, and a reused name is never touched (J3). | A cursor alone: a step that is repeated after a crash would purge the name's next database. |
| How is a migration applied once? | Its name is a primary key in the database, inserted in the same transaction. The request's commit token has the selected id, so another database refuses it. | A record in the job: it cannot be written atomically with the commit. |
| Who runs the job? | The process that the job names, while membership shows it active. | A lease: it needs a clock, and delays the takeover. Safety needs neither. |
| Where does each action run? | On the node that placement selects in the database's region. | On the job's node, the first version. See below. |
| Pacing | A sliding window of 32 databases per node, and backoff after a 429 or while wakes queue. | Feedback from the nodes' load was not built. |

## First measurement

The set-up is that of the purge's measurement: 12 nodes and the store share 4 cores of a loaded machine, with 10,240 databases. One tenant on each node sends about 20 requests a second. Single runs.

| Job | Concurrency | Actions on the job's node | Actions in the database's region | Tenants' p99 with the latter: read, write |
|---|---|---|---|---|
| None | | | | 1.6 ms, 131 ms |
| Migrate 10,240 | 48 (the default then) | 72 s | 68 s | 3.7 ms, 126 ms |
| Migrate 10,240 | 512 | 28 s | 25 s | 23 ms, 170 ms |
| Purge 111, first passes | 48 | 33 s | 19 s | 8.5 ms, 165 ms |
| Purge 10,129, first passes | 512 | 345 s | 188 s | 17 ms, 325 ms |

The selection takes 15 s of each large job, because one node reads every manifest across regions. For 400,000 databases that extrapolates to 10 minutes, and a whole migration to 17, against a target of 10.
The [index for listings](listing-index.md) removed it.

Each purge made about 210 GETs, against 48 with idle logs, probably because a pass reads the slots that the migrations and the tenants had just written. One scan of the log for many purges is the next step.

## 100,000 databases

`bench/fleet-jobs.js`, with the index and the default concurrency of 384. The 12 nodes of `--regions world` have one thread each and share 4 exclusive cores, and the store has 3, with the profile `s3`.
The databases are sleeping forks with one small table, and the nodes have no disk cache. Single runs.

| Step | Seconds | Target's size, extrapolated | CPU seconds: nodes, store | Tenants' p99: read, write |
|---|---|---|---|---|
| Idle | 15 | | 18, 8 | 4.5 ms, 145 ms |
| List 100,000 with usage, first | 12.3 | 49 s, of 60 | 36, 25 | 260 ms, 407 ms |
| The same again | 9.4 | 38 s | 23, 16 | 70 ms, 168 ms |
| List a month's usage of 100,000, after the migration | 14.5 | 58 s | 48, 30 | 168 ms, 296 ms |
| List 108 by prefix | 0.5 | | 0.4, 0.1 | 2.4 ms |
| List 8,333 by region | 4.8 | | 7, 5 | 11 ms, 179 ms |
| List 1,008 by label | 3.5 | | 4, 2 | 7 ms, 146 ms |
| Migrate 100,000, of which 12.5 s select | 126 | 8.4 min, of 10 | 439, 220 | 73 ms, 273 ms |
| Purge 10,000 by label, first passes | 133 | Not extrapolated; of 300 s | 387, 257 | 562 ms, 783 ms |

A migration keeps 3.5 of the nodes' 4 cores busy, and a purge 2.9. Tenants notice both, with a third of a core per node. Nodes with cores of their own were not measured.

A smaller fleet extrapolates worse. With 100 ms between regions, 12,012 databases take 3.1 s in the first listing after a restart and 1.7 s in the next, which is 103 s and 58 s for 400,000. That size itself was not measured.

The cause is about 1 s of round trips in each listing, whatever its size, which a linear extrapolation multiplies by 33. With 12 nodes and the store on 4 cores, the first listing took 2.05 s for 12,012 databases (77d28cda)
and 4.21 s for 36,012 (8b62a8b6 with one unrelated fix), in single runs. Those extrapolate to 68 s and 47 s, and their slope of 90 us per database to 37 s.
Hedges are 20 to 35% of those GETs. In three alternating runs with 12,012 databases, the first listing took 1.79, 2.28 and 1.95 s. Late hedges (1.97, 1.94, 1.91 s) removed half of them,
and bulk requests (1.97, 3.57, 1.64 s) nearly all. Neither was reliably faster, so neither was kept.

## Limits

- A worker that resumed from a pause repeated a `patch` after an operator had reverted it, and the random simulation started no job. [Both are fixed](action-conditions.md).
- `fleet_job_test.cc` kills the node at every write of each kind, pauses a worker, and loses a commit's response.
