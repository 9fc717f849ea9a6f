# Resuming HTTP streams

## Problem

The `libsql` driver and Knex use one stream for the life of a connection, and `libsql` keeps its baton after an error. So any event that ended a stream
broke the connection permanently: 60 s without a request, a restart of the node, one refused write, or a cursor that `get()` dropped after its first row.

## Options

| Option | Assessment |
|---|---|
| A longer timeout | Holds memory, and does not survive a restart. |
| Return no baton when the stream has no state | Tells `@libsql/hrana-client` that the stream is closed, and loses the session's token. |
| Keep all state in the baton and none on the node | Needs no table and no forwarding, but never detects a reused baton, which Hrana asks for. |
| Keep the table, and put a checkpoint in the baton | Chosen. The checkpoint is used only if the entry has expired or its node is unreachable. |

The checkpoint has the commit token, the session's PRAGMA values and counters, and whether a transaction was open. It is issued from format level 2.

## Details that matter

- **A forwarded request's own 503 must not cause a resumption.** It can mean that the query crashed the primary. The handler's error therefore
  travels inside the response, and only a transport error that proves the request unstarted lets the receiving node resume the stream.
- **Only `ROLLBACK` ends a lost transaction.** The first version accepted `BEGIN` too. But a program that sends `BEGIN` inside its transaction and ignores
  the error would then commit the second half alone.
- **A dropped cursor in a transaction runs on, for at most 10 s.** Stopping a program discards its connection, and so the transaction.
  Interrupting only the statement would be better for `get()` on a huge table, and needs support in `src/sql`.
- **The token of a cursor's first rows is recorded at once.** Otherwise a read after a dropped cursor could go backwards.

## Tokens inside a transaction

A WebSocket's newest token was merged into `min_token`, so a commit on one stream failed the read transaction of another. Omitting the token inside
a transaction is not enough: after a plain `BEGIN` there is no snapshot yet, and the first read must include what the session has seen. The primary therefore
waits for the session's token, but compares only an explicit `min_token` with the snapshot. Both were already in the forwarded query.
`@wakedb/client` had the same fault through its header, and now sends it only with a transaction's first request.
