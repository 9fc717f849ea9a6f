# `generate_series` matched text (spec-503)

- **Found by:** an independent check (a model).
- **Symptom:** `value = 'n/a'` matched 0, so a `DELETE` removed 5 rows instead of 2.
- **Cause:** SQLite's `series.c` converts each operand to an integer, and tells SQLite not to check the constraint again. It also returned no row for `value <= -9223372036854775808.0`, which the smallest integer satisfies.
- **Fix:** `integer_series.c` wraps the extension's planner and filter. A constraint only narrows the range to a superset, and SQLite evaluates it with its own affinity rules, which a virtual table cannot see. No index can store a table-valued function, so this needs no revision.
- **Cost:** One comparison for each row and constraint.
- **Tests:** `tests/e2e/function_references.test.js` compares 2,000 random queries with a table of the same rows. Also `sql/series-does-not-match-text.js`.
