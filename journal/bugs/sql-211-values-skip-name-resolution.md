# `IS TRUE` was `IS 1` in the later rows of `VALUES` (sql-211)

- **Found by:** A review of release 0.3.0. Stock SQLite 3.53.4 does the same.
- **Symptom:** `VALUES (0), (2 IS TRUE)` returned 0 twice.
- **Cause:** SQLite compiles the later rows of a constant list while it parses them, without name resolution. That step also checks row values, calls the authorizer for each function, and hides SQLite's internal functions.
- **Fix:** Each row is resolved first.
- **Cost:** 20,000 rows of literals take 15.0 instead of 14.5 ms. With a function call in each row they take 43 instead of 34 ms, probably for the authorizer's calls.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/queries.js`.
