# ADD COLUMN on a temporary table loses a bounded transaction (client-132, partly open)

- **Found by:** the independent check of the stream fixes. It is a regression of the fix of sql-116 and a remainder of client-122.
- **Symptom:** On a snapshot that is older than its bound, a temporary write gets 400 and loses its transaction if it uses a `pragma_` table function or `fts3tokenize`. `ADD COLUMN` uses `pragma_quick_check` for a `CHECK` constraint or a `STRICT` table. No answer is wrong.
- **Cause:** Every table function except the JSON ones counts as a read of the main database.
- **Fix:** `ADD COLUMN` is exempt unless a nested statement has used the main database.
- **Cost:** None.
- **Still open:** An explicit `pragma_` function or `fts3tokenize`. The database that a PRAGMA reads depends on its arguments. Counting only nested statements that use the main database is unsafe: by SQLite's source, `pragma_table_info` of a temporary view reads the main schema without one. That would turn a refusal into a stale answer, so no fix was built.
- **Workaround:** Run the statement before the transaction's first read, or without a bound.
- **Tests:** `freshness/temporary-alter-keeps-bounded-transaction.js` and `SnapshotAgeTest.ABoundAppliesToAVirtualTableOnlyIfItReadsTheSnapshot`; `open/client-132-*` for the remainder.
