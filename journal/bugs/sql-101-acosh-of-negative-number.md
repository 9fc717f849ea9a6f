# `acosh()` of a negative number was not NULL (sql-101)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** `acosh(-6540)` returned -15.47.
- **Cause:** The C library that was used for [ops-49](ops-49-math-index-depends-on-host.md) leaves the domain check to a logarithm, whose argument cancels.
- **Fix:** That change was undone, as for [sql-100](sql-100-export-with-math-index-is-corrupt.md).
- **Cost:** None besides.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/queries.js`.
