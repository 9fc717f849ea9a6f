# @wakedb/libsql bound NULL to named parameters in a local database (client-625)

- **Found by:** an independent check (a model), before the package's first release.
- **Symptom:** On a local file, `WHERE n > :minimum LIMIT 1, 2` with an object of arguments returned no rows.
- **Cause:** The rewrite of the clause replaces each name by its index. The driver binds an object only in a local database, whose SQL needs no rewrite.
- **Fix:** Only the SQL of a remote database is rewritten.
- **Test:** `drivers/libsql-wrapper-binds-names-in-local-file.js`.
- **Cost:** None.
