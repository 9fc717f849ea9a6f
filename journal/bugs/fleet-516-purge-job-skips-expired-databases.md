# A purge job succeeds, and a deleted database keeps its rows (fleet-516)

- **Found by:** an independent check (a model), on 77d28cda. A later one showed the same skip in a bucket with nodes (ops-605).
- **Symptom:** A database was deleted, and its region's last node was removed. After the retention period a purge job succeeded with no database, and the rows stayed indefinitely.
- **Cause:** The job selected from the listing of restorable databases, which hides expired and damaged entries. Only a bucket's own nodes collected it.
- **Fix:** The job selects every stored deleted manifest, and fails for a damaged one that it may match. The other nodes share a scan of the deleted manifests and purge hints in each bucket that has no known node, and start the purge job that a relocated database already got at the end of its retention.
  A node that is only down still counts, so a short outage of a region starts no purge that would fence its nodes.
- **Cost:** two LISTs for each partition of such a bucket in each collection pass.
- **Left:** a deletion whose node crashed before it stored the deleted manifest waits for the next listing or purge job that covers its name.
- **Tests:** `PurgeSelection.JobErasesADatabaseWhoseRetentionPeriodHasEnded`, `AnotherRegionEndsTheRetentionInABucketWithoutNodes` and `JobReportsADamagedDeletedManifest`.
