# Which reads are retried after a node fails

## Problem

The router retried a read whenever its node failed, until `request_timeout`. A query that crashes SQLite therefore went on to the next
node, and two such requests ended a cluster of three. But `@libsql/client` never retries, so an ordinary crash should fail as few reads as possible.

## Options

| Option | Nodes that one request can crash | Assessment |
|---|---|---|
| Retry once | 2 | That is a whole region of two nodes. |
| Never retry a read that was sent | 1 | Every read fails that is sent to a paused or unreachable node before it becomes a suspect. Across regions that is up to 1.5 s of reads. |
| Retry SQL texts that have succeeded before | All | The argument can be the cause, as with `MATCH ?`. |
| The crashing node names the request in a signal handler | All | It misses the OOM killer and hangs. |
| Acknowledge each request before it starts | 1 | Exact, but a new frame, and a second write and wake-up for each forwarded read. |
| Send a ping ahead of the request, at most every 5 ms | 1 | Chosen. Only this one was built. |

## Design

A node passes its pongs to the socket before it starts a later request. If the caller has received no byte since the last ping before a
request, the peer had stopped before that request, and the read is retried. Otherwise it gets 503. So a failure costs the reads that were
running, and those sent within 5 ms plus a round trip after it. Pings and pongs are old frames, so this needs no format level.

Writes do not use the rule: a silent peer behind a one-way partition may still commit. For a read, that case needs a second, independent fault.

The first version relied on the writer fiber being resumed before the handler was spawned. That holds on the real scheduler, but the simulation
runs ready fibers in random order, so `FlushPongs()` now waits explicitly.

A replica had the same fault: it forwarded a read after any error, and ran it again to warm its cache. It now returns the errors that the program caused.

## Cost

CPU time of both nodes per forwarded `SELECT 1` from one client, in µs, in three alternating runs on a heavily loaded machine of 32 cores.
The builds differ in more than the ping. The cost is below this method's noise.

| Load | 0.1.0 | With pings |
|---|---|---|
| Back to back | 84, 93, 94 | 62, 90, 94 |
| One request in 6 ms, so each has a ping | 443, 471, 533 | 451, 532, 503 |

## What remains

- A client that retries each 503, as `@wakedb/client` does, sends new requests, and each can reach another node.
- After a cache miss, a replica warms its cache with the read that it has forwarded. That one request then runs on two nodes.
