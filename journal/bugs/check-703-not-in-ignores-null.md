# NOT IN ignores the NULL of a descending index (check-703)

- **Found by:** an independent check (a model), which compared random queries with and without indexes.
- **Symptom:** `x IN (SELECT c FROM t)` gave 0 instead of NULL if an index started with `c DESC`. `DELETE ... WHERE id NOT IN (...)` removed 2 of 3 rows instead of none. 0.4.0 and SQLite itself do the same.
- **Cause:** SQLite looks for NULL in the first entry of the index, in two places. A descending index has it in the last.
- **Fix:** `corrections/in-descending-index-null.patch` reads the last entry there.
- **Cost:** None. The query keeps its index.
- **Test:** "NOT IN finds the NULL of a descending index" in `tests/regressions/sql/cases/optimizations.js`.
