# An export with an index on a `STORED` column was refused (sql-170)

- **Found by:** The second independent check of the SQL fixes.
- **Symptom:** The import of a 0.2.0 export failed if sql-91 had damaged an index, although an upgrade repairs that index.
- **Cause:** Since the fix of sql-150, an import compared such an index with its table.
- **Fix:** The index is stale after an import, like one on an ambiguous default, so its first use repairs it.
- **Cost:** One comparison of each such index after the import. Until then, `verify` does not compare it.
- **Tests:** The script of this id.
