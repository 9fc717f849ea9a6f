# An ordered `generate_series` without `STOP` timed out (sql-601)

- **Found by:** an independent check (a model).
- **Symptom:** `SELECT value FROM generate_series(1) ORDER BY value LIMIT 3` ran until its timeout. Release 0.4.0 answers at once. So did `ORDER BY rowid` of a long series.
- **Cause:** The fix of [spec-504](spec-504-generate-series-limits-before-sort.md) withholds `LIMIT` if SQLite sorts, and `series.c` orders its rows only by `value`, with both `START` and `STOP`. SQLite then sorted 2^32 rows.
- **Fix:** Every plan consumes an `ORDER BY` that starts with `value` or the rowid.
- **Cost:** None. A constraint on `value` still makes `OFFSET` visit each skipped row, and an upper bound that is text does not end the scan.
- **Test:** `generate_series has the rows of a table` in `tests/e2e/function_references.test.js`.
