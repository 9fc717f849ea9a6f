# A foreign key with mixed affinities is checked wrongly (sql-180, open)

- **Found by:** an independent check of the SQL fixes.
- **Symptom:** A `DELETE` of a `TEXT` parent key misses an integer in an untyped child column, and commits an orphan.
- **Cause, inferred:** `fkScanChildren` compares the columns without a conversion.
- **Why it is open:** No fix was tried.
- **Test:** `open/sql-180`, which is expected to fail.
