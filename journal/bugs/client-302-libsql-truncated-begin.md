# A truncated response to a `BEGIN` of `libsql` (client-302, open)

- **Found by:** The [check of the fixes](../check-of-known-fixes.md), once in 1,200 episodes that sent no `ROLLBACK` after a failed `BEGIN`. Release 0.3.0 has it too.
- **Symptom:** `prepare("BEGIN").get()` or `all()` throws a connection error, and `inTransaction` is false. Later writes by `get()` or `all()` are acknowledged, and lost with that transaction.
- **Cause:** Those calls use a cursor, and the driver takes its new baton from the first line. The connection broke after that line.
- **Why no server can fix it:** The node has sent its whole response. The next request has the same bytes as that of a client which received it all, as in [driver-01](driver-01-lost-rollback.md).
- **Bound:** That of driver-01. `exec()`, `run()` and `transaction()` are not affected: their `BEGIN` is a pipeline, and their next write closes the stream, which fails.
- **Remedy:** Send `ROLLBACK` after any broken connection, as the API's page says.
- **Test:** `tests/regressions/open/client-302-libsql-truncated-begin.js`.
