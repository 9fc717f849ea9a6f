# The index rebuild of a `read_only` database drops libSQL's vector graphs (last-605)

- **Found by:** an independent tester (a model) of the fix of `backup-511`. Release 0.4.0 does not have it.
- **Symptom:** libSQL cannot search the export of an imported file that had a stale index. The application's rows are unchanged.
- **Cause:** The rebuild runs as a first write, which drops those graphs.
- **Fix:** The rebuild runs only `BEGIN IMMEDIATE`, and that statement now keeps the graphs. The transaction's first other write drops them, as it already did after a deferred `BEGIN`.
- **Cost:** None.
- **Tests:** `indexes/background-rebuild-keeps-vector-graph.js`. `VectorIndexTest.TheNextWriteDropsTheGraphOfAnIndex` required the old behaviour, and now requires both rules.
