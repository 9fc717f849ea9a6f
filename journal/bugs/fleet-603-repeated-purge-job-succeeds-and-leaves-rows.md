# A repeated purge job succeeds while the rows are still stored (fleet-603)

- **Found by:** an independent check (a model), on real processes, after the first fixes of 0.5.0.
- **Symptom:** A purge job was cancelled during a first pass, and started again. The second job succeeded at once with `total_count` 0, and the database's layers were in the bucket.
- **Cause:** The job selected live databases and deleted manifests. A permanent deletion has neither, and a first pass removes the deleted manifest while forks can still pin the layers.
- **Fix:** The last page of the selection adds the targets of purge hints (P2) and then those of the running purges. Their labels come from the tombstone or, if the name was reused, from the final usage object. Without either the database is selected, since it is erased in any case.
- **Rejected, by reasoning:** A phase or cursor of its own, which a worker of release 0.4.0 could not continue. So that page has no size limit.
- **Cost:** Each purge job lists the hints of its prefix in every bucket, and reads all running jobs once. It repeats the first pass of the purges that it selects, and counts them.
- **Test:** `PurgeSelection.RepeatedJobWaitsForThePurgeThatACancelledJobHasBegun`.
