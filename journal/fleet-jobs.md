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
| Pacing | A fixed number of databases at once, and backoff after a 429. | Feedback from the nodes' load was not built. |

## Measurement

The set-up is that of the purge's measurement: 12 nodes and the store share 4 cores of a loaded machine, with 10,240 databases. One tenant on each node sends about 20 requests a second. Single runs.

| Job | Concurrency | Actions on the job's node | Actions in the database's region | Tenants' p99 with the latter: read, write |
|---|---|---|---|---|
| None | | | | 1.6 ms, 131 ms |
| Migrate 10,240 | 48 (default) | 72 s | 68 s | 3.7 ms, 126 ms |
| Migrate 10,240 | 512 | 28 s | 25 s | 23 ms, 170 ms |
| Purge 111, first passes | 48 | 33 s | 19 s | 8.5 ms, 165 ms |
| Purge 10,129, first passes | 512 | 345 s | 188 s | 17 ms, 325 ms |

The selection takes 15 s of each large job, because one node reads every manifest across regions. For 400,000 databases that extrapolates to 10 minutes, and a whole migration to 17, against a target of 10.
An index of the databases, or a selection in each region, would remove it. Tenants' reads notice even the default here, on cores that all nodes share. It was not measured on separate machines.

Each purge made about 210 GETs, against 48 with idle logs, probably because a pass reads the slots that the migrations and the tenants had just written. One scan of the log for many purges is the next step.

## Limits

- Databases have no labels, so a selector has none.
- A worker that resumes from a pause finishes the actions that it had started. For a `patch`, that can repeat the change after an operator has reverted it.
- The random simulation starts no such job. `fleet_job_test.cc` kills the node at every write of each kind, pauses a worker, and loses a commit's response.
