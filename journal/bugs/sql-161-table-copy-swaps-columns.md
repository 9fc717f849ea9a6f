# `INSERT ... SELECT *` swapped columns (sql-161)

- **Found by:** A lead of the independent check of SQL, reproduced by reading the amalgamation.
- **Symptom:** A copy between `WITHOUT ROWID` tables stored `(1, 3, 2)` for `(1, 2, 3)`. A copy from `ANY` stored an integer in a `STRICT` `BLOB` column.
- **Cause:** The transfer optimization took a `UNIQUE` index of the source for the destination's primary key, and compared affinities instead of types.
- **Fix:** It is off for such tables, except in `VACUUM`, whose tables are identical.
- **Cost:** These copies insert row by row.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/writes.js`.
