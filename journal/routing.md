# Routing: programs and redirects

## Problem

Any node accepts any request, but a write must run on the one primary, a bounded read should run on
a nearby replica, and a forwarded write must never be sent twice. Three client protocols (pipeline,
cursor, WebSocket) need the same behaviour.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Proxy the raw HTTP request to the primary | A WebSocket stream has no request to proxy, and one stream can mix replica reads with writes. Stored SQL would have to live on two nodes. |
| Return `base_url` and let the client move | The first request of a stream still has to be served, and nodes behind a load balancer have no public address. |
| Forward hop by hop (entry, placement, owner) | Each hop can fail after sending, so each needs its own "outcome unknown" logic, and results cross every hop. |
| Typed program, redirects back to the entry node | Chosen. |

## Decision

A pipeline becomes one `Program`. The node that holds the client's stream sends it to a candidate.
The candidate executes it or answers with a redirect, never with a forward. So exactly one place
(`QueryRouter::RouteQuery`) knows whether the program may have run, and retries only if it cannot
have, or if it is a stateless read.

A redirect costs one extra round trip inside a region. Across regions the entry node keeps a hint,
so a steady writer pays one WAN round trip. In the primary region no hint is needed: rendezvous
hashing already gives the answer.

Linearizable reads are executed on the owner, not on a replica after a probe. Both cost one round
trip, and this way a replica that is ahead of its owner (F4) needs no special rule. Hot databases later
became the exception: see [skew](skew.md).

## A case found while writing it

A WebSocket client sends `BEGIN` and its next statements without waiting. If `BEGIN` is refused with
a retryable error and the stream stays usable, those statements autocommit one by one. A session is
therefore expired by any error of a program that is not a stateless read.
