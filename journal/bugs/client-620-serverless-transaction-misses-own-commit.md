# A concurrent transactionAsync() missed its connection's commits (client-620)

- **Found by:** an independent check (a model), before the package's first release.
- **Symptom:** With `@wakedb/serverless` and a bound in `requestHeaders`, `transactionAsync().concurrent` read the version before the connection's last acknowledged write, in 2 of 2 attempts behind a balancer of two regions. `docs/freshness.md` promises one session.
- **Cause:** The wrapper carried commits from a transaction's stream to the connection's, but not back. The driver begins the transaction on a new session without a token, so a replica chose its snapshot.
- **Fix:** The wrapper runs the transaction on its own session class, whose `BEGIN` is linearizable and raises the stream's token. Those requests now also have `Wakedb-Request-Time-Ms`.
- **Test:** `drivers/serverless-wrapper-transaction-reads-own-commit.slow.js`.
- **Cost:** Such a `BEGIN` takes a round trip to the primary, and fails without one. A minimum token would avoid that, but the driver drops a pipeline's response headers, which have the token.
