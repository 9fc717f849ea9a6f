# libsql loses its PRAGMAs at the next write (client-44)

- **Found by:** the independent check of the clients.
- **Symptom:** After `pragma("foreign_keys = OFF")`, the first `REPLACE` keeps its child rows and the second deletes them.
- **Cause:** Outside a transaction, the driver appends `close` to each `exec()` and `run()`, and continues on a new stream.
- **Fix:** The [stream URL](../stream-urls.md) has the PRAGMA values and counters.
- **Tests:** `drivers/libsql-keeps-pragmas-after-close.js`, `drivers/libsql-rebuilds-table-like-local-file.js`.

## Why we first thought that a node cannot fix it

The script also ran an execution in which another connection sends the second `REPLACE`, which must cascade. It asserted that the node receives
the same requests in both.

| Alternative | Why it fails |
|---|---|
| Return a baton despite the `close` | The driver discards its baton after a successful `close`. |
| Fail the `close`, or refuse its request, while the stream has PRAGMA values | The driver throws. That breaks the usual migration: the PRAGMA, one script or transaction, and the opposite PRAGMA. |
| Keep the values in `base_url` | The node did not know its client's URL. It now requires `public_url`. |

## Below format level 4

The argument for this bug and [client-113](client-113-failed-request-loses-session-token.md) was checked again. The state could go into a part of the URL that 0.3.0 ignores, if there were one: both drivers append their endpoint to the URL, which rules out a query.
It would not help. A node of 0.3.0 that serves a request starts a stream without the state, and its null `base_url` leaves an outdated one in the driver. So no change to newer nodes fixes a cluster that has such a node.
An upgrade from 0.4.0 is at level 4 throughout, unless `max_format_level` holds it lower. `@wakedb/serverless` makes its next read linearizable after any failure, so it needs no URL for its commit token. PRAGMA values and counters still do.
