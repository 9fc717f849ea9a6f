# One failed request broke a Knex instance permanently (client-38)

- **Found by:** the independent check of the clients.
- **Symptom:** After a failover or an idle transaction, every later query failed on a healthy cluster.
- **Cause:** `@libsql/knex-libsql` keeps one stream in a pool that never validates it. Over HTTP its driver closes the stream after any status but 200.
  Over WebSocket the stream requires a `ROLLBACK`, which Knex does not send after a failed `COMMIT` or autocommit write.
- **Fix:** `@wakedb/knex` discards such a connection. Letting a failed `COMMIT` end a lost transaction was rejected: it repairs
  one of the five failing cases, and the `ROLLBACK` that other drivers send next would fail.
- **Tests:** `drivers/knex-recovers-from-failed-request.slow.js`. With `STOCK_KNEX=1` it has the behavior of `@libsql/knex-libsql`, and fails.
- **Cost and limits:** The unmodified `@libsql/knex-libsql` still does not recover.
  It never replaces a closed socket. A stream that continued without a `ROLLBACK` would autocommit statements that other drivers pipeline.
