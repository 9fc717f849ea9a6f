# A purge job counts a database twice (fleet-520)

- **Found by:** an independent check (a model), on 77d28cda.
- **Symptom:** A dry run over 100 databases that were being deleted had a `total_count` of up to 168.
- **Cause:** The job selects the live databases and then the deleted ones, and did not compare them.
- **Fix:** The second phase drops the ids of the stored selections. A dry run of a purge therefore stores those of its first phase too.
- **Rejected:** comparing only databases that were deleted after the job's start, which depends on two nodes' clocks.
- **Cost:** the worker reads the selections once more, and holds 16 bytes for each database during that phase.
- **Test:** `PurgeSelection.JobCountsADatabaseOnceIfItIsDeletedDuringTheSelection`.
