# @wakedb/knex passed the Hrana client's values through (client-503, client-603)

- **Found by:** an independent check (a model).
- **Symptom:** A column named `length` had the number of columns, the first of two equal names won, and `5` was stored as `'5.0'`. An insert of several rows failed if one lacked a key, and the pool dropped the connection.
- **Cause:** The rows of `@libsql/hrana-client` are array-like. It binds every number as a float, throws for `undefined`, and throws for an integer beyond 2^53 in a result, even after a commit.
- **Fix:** `values.ts` converts in both directions as the package `sqlite3` does, except that such an integer is an exact `bigint`. A value that cannot be bound fails before the request, and keeps the connection. `run()` and `all()` also take values as arguments or in an object.
- **Tests:** `drivers/knex-returns-any-column-name.js`, `drivers/knex-inserts-row-with-missing-key.js`, `drivers/knex-runs-queries-and-migrations.js`.
- **Cost:** Blobs are `Buffer`s, and an integer no longer equals a stored `'5.0'`. The changelog has the step.
