# A foreign key with mixed affinities is checked wrongly (sql-182, open)

- **Found by:** an independent check of the SQL fixes.
- **Symptom:** An `UPDATE` of a self-reference with mixed affinities is refused.
- **Cause, inferred:** `fkScanChildren` converts the old key to a number, so the row does not exclude itself. It is probably a regression of sql-162.
- **Why it is open:** No fix was tried.
- **Test:** `open/sql-182`, which is expected to fail.
