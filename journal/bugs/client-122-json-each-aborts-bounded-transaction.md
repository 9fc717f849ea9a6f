# A temporary write from json_each() lost a bounded transaction (client-122)

- **Found by:** the independent check of the stream fixes. It is a regression of the fix of sql-116.
- **Symptom:** On an outdated snapshot, `INSERT INTO staged SELECT value FROM json_each(?)` with a staleness bound got 400. So did an `UPDATE` of a temporary FTS5 table.
- **Cause:** Every virtual table counted as a read of the main database.
- **Fix:** The JSON table functions are exempt. A temporary virtual table counts only if one of its nested statements has used the main database.
- **Cost:** One comparison when a statement starts.
- **Tests:** `freshness/json-each-keeps-bounded-transaction.js` and `SnapshotAgeTest.ABoundAppliesToAVirtualTableOnlyIfItReadsTheSnapshot`.
