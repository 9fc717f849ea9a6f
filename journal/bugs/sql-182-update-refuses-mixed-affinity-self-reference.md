# An `UPDATE` of a self-reference with mixed affinities was refused (sql-182)

- **Found by:** An independent check of the SQL fixes.
- **Symptom:** A false foreign key violation in a `WITHOUT ROWID` table with a `TEXT` key and an indexed `INT` reference to it.
- **Cause:** The search of the child's index converted the register of the old key to a number, so the row did not exclude itself from its children.
- **Fix:** The conditions of [sql-180](sql-180-text-parent-misses-untyped-child.md) search with a copy of the key.
- **Cost:** That copy.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
