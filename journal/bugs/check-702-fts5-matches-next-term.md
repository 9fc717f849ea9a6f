# After secure-delete, FTS5 returns the rows of the next term (check-702)

- **Found by:** an independent check (a model), which compared random searches with a plain table.
- **Symptom:** After the last rows of a frequent term were deleted, `apple cherry` matched rows with `banana cherry`. If all of them were deleted, the preceding term missed rows (a case of [R4](R4-faults-of-sqlite.md)).
- **Cause:** Secure-delete does not update a doclist index, which belongs to the last term of a leaf. A search jumped to an emptied leaf and took the next rowid of any term. Once the term is gone, the preceding one is the last of that leaf, and uses the index as its own.
- **Fix:** `corrections/fts5-stale-doclist-index.patch` jumps only if a rowid precedes every term from the target leaf on. Otherwise it searches the rest of the term's first leaf, and ends. That is right for both the original term and the preceding one, whose rows are all in that leaf.
- **Rejected:** Ending the search at once loses the rows of the preceding term. Removing the index with its term would not repair existing tables. A scan of the whole doclist instead of the jump would make a bulk deletion quadratic.
- **Cost:** Each jump reads its leaf twice, only in tables that have used secure-delete. The format is unchanged.
- **Tests:** the cases "after secure-delete" in `tests/regressions/sql/cases/virtual-tables.js`.
