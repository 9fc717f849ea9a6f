# An ordered aggregate loses the subtype of an indexed expression (sql-130, open)

- **Found by:** the independent check of the fix of sql-120.
- **Symptom:** If its argument and its `ORDER BY` are the same indexed JSON expression, `json_group_array()` returns `["[4]"]` instead of `[[4]]`.
- **Cause, from reading:** The sort key comes from the index, without a subtype, and is reused as the argument.
- **Fix:** None was tried.
- **Tests:** `tests/regressions/open/sql-130-*.js`.
