# `generate_series` applied `LIMIT` before `ORDER BY` (spec-504)

- **Found by:** an independent check (a model).
- **Symptom:** `ORDER BY rowid DESC LIMIT 3` of 1 to 10 returned 3, 2, 1.
- **Cause:** SQLite's `series.c` consumes `LIMIT` and `OFFSET` even if it leaves the sort to SQLite.
- **Fix:** It gets them only if its rows are final: sorted, and without a constraint on `value`.
- **Cost:** With such a constraint, `OFFSET` takes time for each skipped row.
- **Tests:** `tests/e2e/function_references.test.js`, `sql/series-sorts-before-limit.js`.
