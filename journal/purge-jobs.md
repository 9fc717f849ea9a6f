# The purge as a stored job

## Problem

A purge ran inside its request, and nothing remembered it afterwards. Seven open bugs had that one cause, or its twin, that each function inferred a database's state from other objects:

| Left behind | Bugs |
|---|---|
| A PUT that landed after the purge: a layer, a rewritten log slot, a pin | ops-36, ops-37, ops-133 |
| Objects that no remaining name led to: a crashed import, a cancelled relocation's copy | ops-33, ops-91, ops-141 |
| Superseded pages in the layers that a fork pins | ops-110 |

The store has no condition that refuses the late creation of a key, so no request can promise erasure when it returns. Each purge also made 484 LISTs with 12 regions.

## Design

One job for each database, whose id is the database's. Its only step is a pass that assumes nothing about earlier passes. The request runs the first, and the reconciler repeats it until one has started after the grace period (P4, P5).
Safety is decided once, when the job is stored (P1). A job erases by id, and ids are never live again, so reused names, undeletions and duplicates of the job need no rule of their own.

| Question | Chosen | Rejected |
|---|---|---|
| Store the job before or after the tombstone? | After. The purge hint of 0.3.0 already precedes the tombstone, and a scan turns it into a job (P2). That same rule finishes the purges of 0.3.0 and of format level 3. | Before: a request that fails leaves a job for a live database, which must later tell its own deletion from a restorable one. |
| One job for each request, or for each database? | Database: a repeated request finds it with one GET, and so can a cache. | Request: repeated requests multiply the jobs, and nothing finds them by database. |
| Which bucket? | The default one, so one place answers for the cluster. In its outage, `delete --purge` now erases nothing until it ends. | The home bucket: it may have no nodes, and `GET /jobs/ID` would ask every bucket. |
| Partitioned keys? | No. Each node lists every 10 s, and takes the jobs that hash to it. | 16 partitions, the first version: it raised the test's background rate to 6,748 requests against its limit of 6,000, and used at most 16 nodes. |
| A lease for the request's own pass? | None. The reconciler repeated about 2% of the first passes in the measurement below. | A due time one interval ahead: in the simulation, a fast clock postponed the recovery of a crashed purge. |

### Forks

A pin keeps whole layers. Three ways to erase what no fork can read:

- Rewrite the pinned layers in place, with zeros for superseded pages. That costs one copy of the source however many forks it has. But a live fork reads those objects, a late duplicate would undo it,
  and a pin does not say where a layer's index is. Not built.
- Leave them, as 0.3.0 did. Then a dropped and vacuumed table outlives the purge for as long as any fork lives.
- **Let each fork compact its inherited layers.** It needs no new safety rule: compaction, retention and the release of pins are those of G4. It costs one copy for each fork, and the job stays pending for the forks' retention period.
  A plain deletion copies nothing, so templates are not affected unless they are purged.

## Measurement

12 regions with one node and one bucket each, 100 ms between regions, the store's `standard` profile, all on 4 cores of a loaded machine. The databases are forks with one written layer, asleep.
Each is removed by `DELETE ?purge=true` in its own region. Single runs.

| | 0.3.0 | Job |
|---|---|---|
| LISTs for each database | 484 | 67 |
| Median request with 24 clients | 6.2 s | 2.7 s |
| Databases a second with 24 clients | 3.2 | 7.7 |
| Databases a second with 240 clients | 27 (1,402 in 52 s) | 78 (10,000 in 129 s) |

Those figures are from a reconciler that listed once a minute. At 10 s it repeats more first passes: 70 LISTs for each database, and 10,000 in 120 s.

| Change | LISTs saved |
|---|---|
| List `deleted/` and `purge-hints/` only if a manifest shows that the name was reused (P3), for 12 GETs | 384 |
| List the log again only after closing a stream | 16 |
| List the pins again only if there is one | 16 |
| List the name's imports | -1 |

The hour that 10,000 databases seemed to take was mostly the benchmark's 24 clients: with 240, release 0.3.0 extrapolates to 6 minutes.
A name that was reused, whose tokens were revoked, or that was deleted below format level 4, still costs 16 LISTs for each bucket, and 16 more for each that it has used. The logs were nearly empty. On a busy node, each pass reads every slot of the streams
whose process has owned the database. One scan for many databases would remove that cost from a fleet job.

## What the checks found

- `purge_jobs.pml`: a later pass deleted a cancelled fork's objects only if the fork was retired. A pass that stopped between the fork's pin and its layers then hid them from the job (`NO_P4_UNRETIRED_LOCATIONS`).
- The kill at every write: after a crash and the reuse of the name, a collector retired the source before the job's first pass, which then skipped its unfinished fork. A pass now visits the pins of retired ids too.
- An existing relocation test, with other timing: a pass kept the wake packs of a bucket whose manifest was still frozen. Release 0.3.0 had the same order. The pass now finishes that relocation first.
- An existing script: a collector that only stored the job, and then retired the id, let a repeated request answer 404 while the log still had the rows. The collector now makes the first pass itself.
- By reading: a hint can outlive a failed request. If that database later moves and is deleted restorably, the deletion marker is in another bucket than the hint (`NO_P2_EVERY_STORAGE_ID`).

## Other kinds of job

A kind is one more alternative of `Job::task` and one `JobStep`. The store and the reconciler know nothing about purges. [fleet-jobs.md](fleet-jobs.md) adds the jobs over a selector.

## For persistent caches and backups

Jobs are never deleted, so they are the record of what was purged. `PurgeTask::locations` has every storage id that names a layer of the database or of a cancelled fork, once the first pass has ended.

- A running node gets `kPurgeCache` in the last step. A node that is down then is listed in `absent_node_ids`, and the job does not wait. It [finds the job](disk-cache.md#purges) when it returns.
- A backup bucket is one more place for the pass to visit, by the database's id.
