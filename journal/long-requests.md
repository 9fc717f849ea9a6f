# Requests of over 300 s

## Problem

Node's `fetch()` fails if no response header arrives for 300 s. The node saw the disconnection, and rolled back a migration that was within `write_statement_timeout`.

## Options

| Option | Outcome |
|---|---|
| Send status 200 early, and then spaces | It passes any proxy. But the response loses `Wakedb-Commit-Token`, and a late 503 or 504 could only break the connection: `@libsql/client` continues on a new stream after a 200 without a baton. Not built. |
| `102 Processing` to every client | Python's `http.client` skips only status 100, and would take it for the final response. Not built. |
| `102 Processing` if the request has `Sec-Fetch-Mode` | Chosen. Node restarts its timeout at each interim response. The connection's fiber already waits for the handler, so this costs a fast request nothing, and covers forwarded and administration requests. |

The interval is 4 minutes, so a shorter request has the same bytes as before, whatever its proxy does with an interim response.

With an interval of 0.5 s, a client timeout of 2.5 s and a write that waits for 4.5 s:

| Path | Result |
|---|---|
| Direct, HAProxy 2.6, nginx 1.22 with `proxy_buffering off` | Commits |
| nginx 1.22 with buffering | Times out |
| Without `Sec-Fetch-Mode`, as the control | Times out |

With the default settings, a migration of 329 s through the unmodified `@libsql/client` over HTTP committed.
