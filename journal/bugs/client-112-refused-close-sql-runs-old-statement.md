# A WebSocket ran the earlier text of a replaced `sql_id` (client-112)

- **Found by:** the independent check of the clients.
- **Symptom:** With an expired token, a client pipelined `close_sql`, `store_sql` for the same id, a new `hello` and an `execute`. The id's earlier `DELETE` ran and committed.
- **Cause:** Both requests were refused for the token, so the earlier text stayed.
- **Fix:** Like the other closing requests, `close_sql` needs no access. The `execute` then fails, because the id is not stored.
- **Cost:** None.
- **Test:** `streams/refused-close-sql-invalidates-statement.js`.
