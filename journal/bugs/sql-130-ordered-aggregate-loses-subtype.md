# An ordered aggregate lost the subtype of an indexed expression (sql-130)

- **Found by:** The independent check of the fix of sql-120.
- **Symptom:** If its argument and its `ORDER BY` were the same indexed JSON expression, `json_group_array()` returned `["[4]"]` instead of `[[4]]`. So did `json_array(max(x))` after another `max(x)`.
- **Cause:** SQLite reuses the sort key as the argument, and the first of two equal calls as the second. Those came from the index, without a subtype.
- **Fix:** The sort key needs a subtype if the argument does, and a call that needs one does not reuse a call that does not.
- **Cost:** Such a query reads the row.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-expressions.js`, and `tests/sql/index_values_test.cc`.
