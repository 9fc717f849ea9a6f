# A foreign key with mixed affinities is checked wrongly (sql-181, open)

- **Found by:** an independent check of the SQL fixes.
- **Symptom:** A new untyped parent key cancels another violation, and commits an orphan.
- **Cause, inferred:** `fkScanChildren` matches the parent `'2'` with the `INT` child 2.
- **Why it is open:** No fix was tried.
- **Test:** `open/sql-181`, which is expected to fail.
