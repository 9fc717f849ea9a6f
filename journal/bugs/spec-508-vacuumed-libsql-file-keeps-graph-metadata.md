# A vacuumed libSQL file kept its graph's metadata (spec-508)

- **Found by:** an independent check (a model).
- **Symptom:** After the import and a write, `integrity_check` reported `libsql_vector_meta_shadow`, and libSQL found no vector in the export.
- **Cause:** Each `VACUUM` of libSQL duplicates the index's row in that `WITHOUT ROWID` table. A deletion by primary key removes one row.
- **Fix:** `DropGraph` repeats the deletion until it finds no row.
- **Cost:** One more lookup for each graph. Before the first write, `integrity_check` reports the duplicates, as it does in libSQL.
- **Tests:** `import/vacuumed-file-loses-graph-metadata.js`.
