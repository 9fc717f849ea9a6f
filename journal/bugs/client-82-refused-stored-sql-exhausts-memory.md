# Refused stored SQL exhausted its database's memory (client-82)

- **Found by:** the independent check of the clients. It is a regression of the fix of client-47.
- **Symptom:** While about 700 idle WebSockets held 95 texts of 4.9 kB each on a node of 512 MiB, that database's HTTP queries got 429.
- **Cause:** Texts above the share of stored SQL were charged as memory, and bounded only per connection.
- **Fix:** They are charged to `Resource::kDeferredSql`, which has 16 MiB per node.
- **Cost:** A WebSocket closes with code 1013 when its database would hold more than about 7 MiB of such texts.
- **Test:** `memory/refused-stored-sql-is-freed.slow.js`.
