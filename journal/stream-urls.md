# A stream's state in its URL

## Problem

Two drivers continue on a new stream without telling the application. `libsql` closes its stream after each write outside a transaction, and
`@tursodatabase/serverless` drops its baton after any failed request. The rest of a transaction then autocommitted ([driver-02](bugs/driver-02-lost-baton.md)),
`foreign_keys = OFF` ended at the next write ([client-44](bugs/client-44-libsql-closes-stream.md)), a bounded read missed its own write
([client-113](bugs/client-113-failed-request-loses-session-token.md)), and `last_insert_rowid()` was 0 after `run()`.

We had shown that such a request has the same bytes as another client's, and concluded that no node can fix it. That overlooked that the node chooses
some of those bytes: both drivers keep `base_url`.

## Options

| Option | Outcome |
|---|---|
| Errors in a 200 response, so that the baton survives | Release 0.3.0. It cannot help after a proxy's 502 or a `close`. Extending it caused [client-150](bugs/client-150-unknown-commit-blocks-stream.md) and [client-151](bugs/client-151-errors-lose-their-status.md). |
| The baton itself in the URL | It would also let a `libsql` statement that was prepared outside a transaction run inside one. Rejected: a logged URL would be a handle to a live transaction. And in the version of the Rust driver that we read, `finalize()` silently skips its request, such as a `COMMIT`, if it has no baton. |
| The checkpoint in the URL, signed | A proxy's log would show rowids, which can be users' data. |
| The checkpoint in the URL, encrypted | Chosen. AES-SIV needs no nonce: GCM's limit of 2^32 random ones is an hour of the peak load. |

Encrypting takes 2.5 µs, and so does decrypting, against 0.9 µs to sign a baton (`pipeline_benchmark`, one core of a busy machine). Only a request without a baton decrypts.
Version 2 gets no URL, because its drivers never discard a baton, and neither does a pipeline with `close` from other clients than `libsql`. So `@libsql/client` pays nothing.

## The state may be old

The URL is that of the last response that arrived. If it shows a transaction, the lost request may have been its `COMMIT`. So the stream is *in doubt*, not aborted,
and a repeated `COMMIT` gets `OUTCOME_UNKNOWN`. The first prototype said that the transaction was rolled back.

| What ends the doubt | Why |
|---|---|
| `ROLLBACK`, `COMMIT` | The client says that its transaction is over. |
| A `BEGIN` whose request does not commit | If a node is down for a second, `transaction()` loses a statement and then its `ROLLBACK`. Its next `BEGIN` is outside its `try`, so without this rule that connection never works again. |
| Not `BEGIN; ...; COMMIT` | The driver believes that it is in autocommit mode, so it wraps a `batch()` of the old transaction that way. |
| Not time | A statement can be queued behind a `fetch()` that hangs for minutes. |

The cost: after a lost `ROLLBACK` or `COMMIT`, statements outside transactions fail until the next one. Their `get_autocommit` succeeds with false, so a program that tests `inTransaction` recovers after one error.

An error status cannot change the URL. A 504 for a `COMMIT` would leave it in a transaction, which is client-150 again. So three errors go into a 200 response with a new URL, but
only for a request that has arrived at such a URL: an unknown `COMMIT`, the loss of temporary objects, and a replaced database. Other clients see the statuses of 0.3.0.

## Knowing the client's URL

| Option | Outcome |
|---|---|
| A relative URL | `fetch()` and `libsql` need an absolute one. |
| `http://` and `Host` | Behind a proxy that ends TLS, the driver would send its token in plain text. |
| The same if the node listens on loopback and sees no forwarding header | That is exactly what nginx sends by default, with the node's own address as `Host`. |
| No URL unless `public_url` is set | The default would keep the losses. |
| Refuse to start without `public_url`, TLS or development mode | Chosen. The first node of an upgrade fails, while a rollback is still possible. |
| The same on loopback | [Tried](bugs/ops-300-loopback-node-needs-public-url.md). It stopped every local setup with tokens, also those that use no stream URL. Such a node now starts, and refuses only Hrana 3 over HTTP. |

`http://*` and `https://*` state only the scheme, for nodes that clients reach under several names. A node of 0.3.0 answers 404 for the path, so URLs start at format level 4. A node that has
not seen that level yet still answers a request at such a URL with a new one: with null, the client would keep an old state.
