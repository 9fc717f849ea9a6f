# A trigger on libSQL's vector metadata made a write loop (sql-602)

- **Found by:** an independent check (a model).
- **Symptom:** With a trigger that inserts a deleted row of `libsql_vector_meta_shadow` again, the write that drops a graph did not return. Only the rebuild's timeout of 24 h applied.
- **Cause:** The fix of [spec-508](spec-508-vacuumed-libsql-file-keeps-graph-metadata.md) repeated its `DELETE` until no row was left.
- **Fix:** The table's initial row count bounds the repetitions.
- **Cost:** One count for each dropped graph.
- **Test:** `DropsAGraphWhoseMetadataATriggerRestores` in `tests/sql/vector_index_test.cc`.
