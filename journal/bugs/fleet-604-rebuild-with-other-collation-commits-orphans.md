# A rebuild that changes a referenced column's collation commits orphans (fleet-604)

- **Found by:** an independent check (a model), on real processes, after the first fixes of 0.5.0.
- **Symptom:** A parent's key had `COLLATE NOCASE` and its copy `__new_NAME` did not. With foreign keys on, `DROP TABLE` succeeded, and a child row with another spelling lost its parent. A change from `INTEGER` to `TEXT` did the same to a child key of `1.0`.
- **Cause:** The drop suspended foreign keys because both tables had the same rows. A child key is compared with the affinity and collation of the parent's column, so that shows too little.
- **Fix:** If a referenced column's type differs, or either table has a `COLLATE` clause, the drop fails when a child row has a parent in the table and none in the copy.
- **Rejected, by reasoning:** `PRAGMA foreign_key_check` after the drop. It fails for a copy whose unique index the tool creates later, and reports older orphans.
- **Cost:** One scan of the child table for each such key.
- **Test:** `RebuildGuardTest.KeepsAParentWhoseCopyWouldNotMatchAChildRow`.
