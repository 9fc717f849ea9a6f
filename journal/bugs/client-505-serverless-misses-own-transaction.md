# The serverless driver missed its own transactions (client-505, R5)

- **Found by:** an independent check (a model). R5, for `transactionAsync()`, was a known issue.
- **Symptom:** Under a default bound, 10 to 40% of the reads after `commit()` of the `compat` client had the previous version.
- **Cause:** Both calls open another session at the original URL. Nothing of it reaches the client's own stream, so no node can link the two.
- **Fix:** A node ignores the default bound for requests of that driver's shape, unless they have `Wakedb-Client`. `@wakedb/serverless` sends that header, and makes its first read after such a transaction linearizable, which raises the stream's token. The shell's batches have the same shape, so it sends the header too.
- **Tests:** `drivers/serverless-compat-reads-own-transaction.slow.js`, `drivers/serverless-wrapper-reads-own-transaction.slow.js`. `default_staleness.test.js` now uses the wrapper.
- **Cost:** Under a default bound, each read of the stock driver in another region takes a round trip to the primary.
- **What remains:** A read of the stock driver with its own bound can miss such a commit (`open/R5`). It has the same bytes as one of a client without that transaction, which asked for a replica.

| Other option | Why not |
|---|---|
| Only for the `compat` client | It sends the same requests as `connect()`, which has the same fault. |
| Delay the `COMMIT`'s answer for the bound | Right, but each commit would take seconds. |
| A floor for each node and database | It holds only while a balancer picks one node. |
