# The compat client of serverless ignores the names of arguments (client-141, open)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** `execute()` of `@tursodatabase/serverless/compat` with named arguments updates the wrong row.
- **Cause:** Version 1.4.1 sends `Object.values(args)` as positional arguments.
- **Why it is open:** A correct positional call sends the same bytes, so no server can detect it.
- **Workaround:** Use `?` parameters, or `connect()`.
- **Test:** `open/client-141-*`, which is expected to fail.
