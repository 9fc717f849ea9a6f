# An overloaded node refused a transaction's request without seeing its baton (client-30, client-32)

- **Found by:** the independent check of the clients.
- **Symptom:** A 503 for a 5 KB statement made `@tursodatabase/serverless` commit half of a transfer. After a 429 or 503 for a `ROLLBACK` whose body was late or
  chunked, `libsql` lost an acknowledged write.
- **Cause:** Past `max_connections`, a node looked for a baton only in a body of at most 4 KiB with a `Content-Length`. Other refusals waited 250 ms for the body.
  A refusal for memory before the first read searched the zeros of the unfilled buffer.
- **Fix:** Every such path uses `PeekBody`, which waits for `http_io_timeout` and consumes nothing. A failed read leaves only the bytes that have arrived.
- **Tests:** `tests/regressions/drivers/serverless-transaction-passes-connection-limit.js` and `client-32-*.js`, `HttpServer.ServesALateLargeOrChunkedExemptBody`,
  `HttpStreamLifetimeTest.RequestThatIsRefusedForMemoryKeepsItsBaton`.
- **Cost and limits:** A client that withholds its body gets its refusal later. A node still closes connections more than 1,024 past the limit, and refuses one past the
  limit whose head takes over 2 s. A 408 or 431 also precedes the body, because the head is incomplete. The node has no baton to answer with, so these
  have the effects of driver-01 and driver-02.
