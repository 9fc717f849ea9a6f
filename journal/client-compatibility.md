# Client compatibility

An application on libSQL should need only a new URL. Our own tests cover what we thought of, so we also ran the
drivers' own suites, outside this repository, against a two-region `wakedb dev` cluster.

## Upstream suites

Each ran once with `URL=SCHEME://NODE/db/NAME/ npx jest --runInBand` on an empty database. Cells are passed / failed / skipped.
The reference is the number that the drivers' own test server passes; we took it as given and did not run that server.

| Suite | Setting | HTTP | WebSocket | Reference |
|---|---|---|---|---|
| libsql-client-ts 0.18.0 (9496c78) | default | 196 / 4 / 8 | 195 / 10 / 3 | 196, 201 |
| | `SERVER=sqld`, through the other region's node | 196 / 1 / 11 | 195 / 1 / 12 | |
| hrana-client-ts 0.10.0 (94184cc) | default | 83 / 0 / 22 | 81 / 0 / 24 | 83, 81 |
| | `VERSION=3` | 103 / 0 / 2 | 101 / 0 / 4 | |

The server needed no change. The failures:

| Tests | Reason |
|---|---|
| 4 named "ROLLBACK ... stops execution", on both transports | They need Hrana 3's `is_autocommit` condition, but `@libsql/client` 0.18 offers only version 2. Version 2 requires a statement after a rollback to run in autocommit mode, so a conforming server cannot pass them. |
| 6 in "network errors", on WebSocket | They send `.close_ws` and `.close_tcp`, which are commands of the test server. |
| "embedded replica test", with `SERVER=sqld` | wakedb has no embedded replicas. |

The first group suggested a worse case: the *server* rolls a transaction back, because its primary died, and pipelined
statements then autocommit. They do not, because the stream expires; `tests/e2e/durability.test.js` now checks that.

On 530bebd, with the sandbox and [resumable streams](stream-resumption.md), every count was the same except for `VERSION=3`: 102 / 1 / 2 and
100 / 1 / 4. Its test `getAutocommit()` expects true after a failed `INSERT OR ROLLBACK`, and an [aborted transaction](aborted-transactions.md) answered false.
A lone `get_autocommit` now answers true, and on 5f0c1d4 all eight counts equal the table.

## The TypeScript client

These choices come from reading the driver, not from measurements.

- **HTTP only.** The `fetch` option is the only hook that shows response headers. Over WebSocket the driver exposes no token,
  and the server already treats the connection as a session.
- **The token is a header and freshness is a SQL comment.** `fetch` is set per driver client, so a per-query header needs a
  driver client per query, which loses the concurrency limit and `close()`. A token in the SQL would make every text unique.
- **Linearizable is sent as `max_staleness_ms=0`.** A token alone means "at least this state", so merely adding the token
  would have weakened the default.
- **A 503 is retried only with `Retry-After`.** A proxy can answer 503 after it forwarded a write. Without the header the outcome is unknown.
- **The body is read before the driver sees it,** so a connection that breaks inside it is an unknown outcome, not a JSON error.
- **Transactions use a second driver client without retries.** A refusal rolls the transaction back, and the first request
  of a transaction has no baton that would identify it.
