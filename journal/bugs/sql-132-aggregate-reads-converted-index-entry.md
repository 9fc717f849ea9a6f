# An aggregate read a converted index entry (sql-132)

- **Found by:** A comparison of random grouped queries with and without indexes.
- **Symptom:** With an index on `x TEXT AS (document ->> 'x')`, `max(document ->> 'x')` of 9 and 10 was `'9'` under `GROUP BY`.
- **Cause:** SQLite's `analyzeAggregate()` replaces an expression with the entry of a virtual column, but lacks the affinity check that other expressions get.
- **Fix:** It has that check.
- **Cost:** Such a query reads the row.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-expressions.js`.
