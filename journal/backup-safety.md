# Which backup may be erased, and whose it is

## Problem

Five scripts of an independent check (a model) ended in the same way: the manual's procedure for a lost bucket, or `backup delete`, erased the only copy of a database or left one out
([backup-501](bugs/backup-501-procedure-erases-unrestored-database.md), 502, 503, 514 and lead-502). The node erased a backup whenever it failed to find a live manifest, and a `jq` pipeline was the only other guard.
A record named no cluster, and the procedure selected by a setting, `primary_region`, instead of by where the data was.

The options below were compared by reasoning. Only the chosen ones were built.

## The guard (B9)

| Option | Verdict |
|---|---|
| Correct the pipeline | Any other script, or step 5 after an interrupted step 4, still erases. |
| Return retryable errors, and require `force` for a lost bucket | The procedure would then always give `force`, so it guards nothing there. A destroyed endpoint also looks like an outage for ever. |
| Accept any database that was restored from the backup | A test restore of an idle database has its last LSN, and may have been changed at will. It would let lead-502 and `TRIGGER=name` of backup-501 erase again. |
| Store the restore in the original's record | A rehearsal at level 5 would make the records of a running 0.4.0 cluster unreadable to it. |
| **A separate object, only for a restore whose original is unavailable** | Chosen. It precedes the manifest, so no crash leaves a restore without it, and one of a failed restore names no live database. |

Step 4 is the same check as a dry run, so the two steps cannot disagree. `specs/backup_replacement.pml` shows that each of the five conditions is needed.

Remaining: a restore during one outage counts during a later outage, if the database had no commit between them. A copy then exists, but the backup's history is lost.

## The cluster

The id is the default bucket's, which every bucket's identity already has. A node reads it from its own bucket, so it needs no other region. The record also has that bucket's URL: a rehearsal has the same names, and an operator knows no ids.
A record gets both at level 5, from the scan that follows the rise of the level (one PUT per database).

A heartbeat of each cluster in `backup_store` could refuse the erasure of a running cluster's backups. It does not tell a discarded rehearsal from the lost cluster, and a cluster that is only cut off looks lost.
So the request must name the other cluster instead, and still needs a replacement.

`list-lost` selects a cluster by itself only if this one has lost databases in that region, or has no backup and there is exactly one other. "The only other cluster" alone was wrong: a surviving cluster that has lost nothing would restore its neighbour.

## The selection

Adding `data_region` to the filter would miss a database that was awake in the lost region, a second region of the bucket, and a record that is behind a relocation. The old cluster still has its catalog, so it probes each database:
two GETs, and one more request if it is being relocated or awake in another region. A new cluster has lost all regions, so the record's regions only divide the work.

Two backups of one name without a deletion are omitted and reported. Choosing the later `created_at` would serve one tenant's rows to another after a clock error, and 0.4.0's records may be of different clusters.

## Costs

| Operation | Added |
|---|---|
| Restore | Two GETs, and a PUT if the original is unavailable. Up to 5 s if its bucket keeps failing slowly. |
| Start of a backup under a name with a revocation, including every restore | 16 LISTs |
| Scan of a bucket | 16 LISTs of deleted manifests |
| Status of an awake database | One GET in `backup_store`, for at most 2 s |
| Start of a node | The checks of `backup_store`, for at most 3 s |
