# The index rebuild of a `read_only` database drops libSQL's vector graphs (last-605)

- **Found by:** an independent tester (a model) of the fix of `backup-511`. Release 0.4.0 does not have it.
- **Symptom:** libSQL cannot search the export of an imported file that had a stale index. The application's rows are unchanged.
- **Cause:** The rebuild runs as a first write, which drops those graphs.
- **Open.** Not tried: telling the connection that this write changes no row.
- **Tests:** `open/last-605`.
