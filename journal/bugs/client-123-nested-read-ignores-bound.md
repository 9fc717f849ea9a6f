# Two statements that count as writes ignored their staleness bound (client-123)

- **Found by:** the independent check of the stream fixes. It is a remainder of sql-116.
- **Symptom:** With `max_staleness_ms=100`, the rebuild of a temporary FTS5 index over a main table missed a commit from 300 ms earlier. So did a query that contained `optimize()` without evaluating it.
- **Cause:** The first reads only in a nested statement, and the second writes nothing.
- **Fix:** The sandbox records whether a nested statement uses the main database. A query with `optimize()` is checked like any other query.
- **Cost:** If its bound is exceeded, such a query gets 400 and loses its transaction.
- **Tests:** `freshness/nested-read-obeys-bound.js` and `SnapshotAgeTest.ABoundAppliesToAVirtualTableOnlyIfItReadsTheSnapshot`.
