# At format level 4, the tables of `ANALYZE temp` vanish silently with their primary (record-604)

- **Found by:** an independent tester (a model) of the fix of `core-607`. Release 0.4.0 has it too.
- **Symptom:** A forwarded stream continues without those tables, where `STREAM_EXPIRED` is due.
- **Cause:** Below level 5 an answer cannot report temporary state, and the prediction from the text misses that statement.
- **Fix:** The prediction counts an `ANALYZE` of that schema or of its schema table. Any other argument in it is a temporary object already.
- **Cost:** None.
- **Tests:** `streams/level-4-reports-lost-analyze-tables.slow.js`.
