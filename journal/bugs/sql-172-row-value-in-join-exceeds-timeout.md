# A join with a row value `IN` exceeded the timeout (sql-172)

- **Found by:** The second independent check of the SQL fixes.
- **Symptom:** A query took over 60 s instead of 0.15 s.
- **Cause:** The fix of sql-155 removed the loop's early exit, so each outer row searched for every value.
- **Fix:** The early exit is back. A NULL in any field skips it, as SQLite does for the first field.
- **Cost:** None.
- **Tests:** The script of this id.
