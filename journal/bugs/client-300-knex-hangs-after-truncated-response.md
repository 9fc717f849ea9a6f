# A truncated response blocked a Knex instance permanently (client-300)

- **Found by:** the independent check of the stream and driver fixes.
- **Symptom:** If an HTTP connection broke inside a response's body, that query of `@wakedb/knex` never settled. The pool has one connection, so every later query timed out.
- **Cause:** `@libsql/sqlite3` uses `@libsql/hrana-client` 0.4, whose wrapper of `node-fetch` does not report that error. The driver has no option for another `fetch`.
- **Fix:** The package has its own `Connection` on `@libsql/hrana-client` 0.10, which uses Node's `fetch`. The pool also replaces a closed WebSocket before a query fails on it.
  A timeout was rejected, because a correct statement can take 30 minutes.
- **Tests:** `drivers/knex-recovers-from-truncated-response.js`, and `drivers/knex-runs-queries-and-migrations.js` for the new class.
