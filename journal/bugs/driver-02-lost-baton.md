# The serverless driver autocommits after a broken connection (driver-02)

- **Found by:** the independent check of the clients, with client-01.
- **Symptom:** Of three `INSERT`s in `Promise.all()`, the second fails and the transaction is rejected, but the third commits.
- **Cause:** `@tursodatabase/serverless` 1.4 drops its baton after a failed `fetch()`, and sends the next queued statement on a new stream.
- **Fix:** The [stream URL](../stream-urls.md) shows the transaction. Statements that are queued behind a `BEGIN` that fails still autocommit, because no response has marked them.
- **Tests:** `drivers/serverless-commits-nothing-after-broken-connection.js`, `drivers/serverless-recovers-from-lost-rollback.js`, `StreamUrlTest`.

## Why we first thought that a node cannot fix it

The third request has the same bytes as another client's autocommit `INSERT`, which must succeed. Both can have the same token and address.
The script ran both executions with the real driver, and asserted that their requests are equal, apart from the batons that the node chose.

| Attempt | Outcome |
|---|---|
| Refuse such writes while a transaction of the database is idle | It refuses the other client, and misses a transaction whose node has crashed. The driver also sends each further queued statement, and the node cannot know their number. |
| Mark the transaction in `base_url`, the only state that the driver keeps after an error | Tried in a proxy in front of a node, which derived the URL from `Host` and the path. A request to that URL without a baton was refused, and nothing committed. But behind a load balancer that removes a path prefix, every transaction got 404. |

The earlier argument overlooked `base_url`, so a server that knew each client's exact URL could refuse the third request. A node cannot learn it. The driver passes the value to
`fetch()`, which needs an absolute URL, and a proxy can change the scheme, host, port and path without a trace. A wrong guess breaks deployments that work, and
behind a proxy that terminates TLS it would make the driver send its token in plain text. What remains is a setting that lists the public URLs, which cannot have a default.

That setting was rejected too, from reading the driver. After the failed `fetch()`, it reports `inTransaction` as false. A correct program that tests this before its
`ROLLBACK` sends none, and continues with independent statements. These also arrive at the marked URL without a baton, exactly like the queued ones.
A node that refuses them breaks that connection permanently, and one that stops refusing commits the rest of a queue.

That was wrong. The driver takes `inTransaction` from each response, so such a program gets one more error, and then sends its `ROLLBACK`.

## Statements behind a failed BEGIN

If the `BEGIN` reaches no node, the cluster has received nothing, and the next request is an ordinary autocommit statement (`open/driver-02`). No node can fix that.
If a node refuses the `BEGIN`, it could mark the URL. But `transaction()` sends no `ROLLBACK` after a failed `BEGIN`, so one 429 would fail all later statements of a correct program until its next transaction.

Only the client knows which statements were queued before their caller saw the error. [`@wakedb/serverless`](../driver-wrappers.md) rejects those, and also the queue behind a request that has lost its transaction, which needs no stream URL.
Test: `drivers/serverless-wrapper-keeps-results-and-transactions-whole.js`.
