# A purge job erases a deleted database that no longer matches (fleet-602)

- **Found by:** an independent check (a model), on real processes, after the first fixes of 0.5.0.
- **Symptom:** Relocated databases lost a purge job's label, and were deleted restorably while one store request of the job's action was slow. 3 to 5 of 20 could not be undeleted. This is a gap in the fix of fleet-509.
- **Cause:** The search found the database by the tombstone in its former bucket, and then saw that it was not live. The selector's check looked for a deleted manifest under that former storage id, and took its absence for a permanent deletion. A tombstone that was not archived yet had the same effect.
- **Fix:** The check reads the deleted manifest of each storage id. A search that sees a restorable tombstone starts again.
- **Rejected, by reasoning:** Taking the storage id from the name's tombstone, which a creator can replace during the search.
- **Cost:** One more GET for each database of a purge job, and one for each bucket if it was relocated.
- **Test:** `PurgeSelection.JobSparesARelocatedDatabaseThatLosesItsLabelAndIsDeletedDuringTheSearch`.
