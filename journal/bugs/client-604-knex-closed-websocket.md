# @wakedb/knex reused a closed WebSocket (client-604)

- **Found by:** an independent check (a model).
- **Symptom:** After a graceful restart, one query failed for each pooled connection.
- **Cause:** The pool asked the stream, which the Hrana client leaves open when its socket closes.
- **Fix:** It also asks the client. That costs nothing.
- **Test:** `drivers/knex-replaces-closed-websocket.slow.js`.
