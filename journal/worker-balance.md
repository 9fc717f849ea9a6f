# Balancing connections over a node's threads

## Problem

Two nodes of 8 threads carried a twelfth of the peak on one machine. In 2 of 5 runs, the survivor of a pause had a read p99 of 4 to 7 s for
the rest of the outage, although its mean utilization was under 60%. A profile by thread showed 100, 99, 86, 55, 43, 29, 28 and 27% of a core.

The first guess was a fixed job, such as the log writer, on worker 0. But the saturated workers ran the same mix of functions as the others,
only four times as much. Connections are assigned round-robin, and the node had 5,800 of them after the takeover, of which a few hundred were active.

The explanation, which is an inference: the clients reuse their most recently released connection, as most HTTP pools do. A slow worker answers last,
so its connections are on top of the pool and get the next requests. That makes it slower still.

## Options

| Option | Outcome |
|---|---|
| Accept on the least loaded worker | Not built: the connections were spread evenly, and only their use was not. |
| Run the handler on another worker | Not built: two thread hops for each request, and the socket's work stays on the busy worker. |
| Answer with `Connection: close` | Not built: a new TLS connection costs milliseconds. |
| **Move the socket between two requests** | Two `epoll_ctl` calls and a fiber. The client sees nothing. |

A worker that has had queued work for 4 ms draws a random worker after a response, at most every 0.5 ms. If that worker is blocked in its poll at that instant,
it takes the connection. So targets are selected in proportion to their idle time, a saturated node moves nothing, and no load average is needed.
The two constants were not tuned.

## Result

The same scenario, [with its kill and pause](idle-machine-measurements.md), alternated between `0062943` and `dc5270f` on the otherwise idle guest, with seeds 7001 to 7003. The host took between 0.1 and 2.8 cores.
Latencies are the survivor's p99 in ms, as the range over the four 10 s windows from 9 to 29 s after each fault.

| Run | Threads' CPU, % | Wake | Read | Commit | Recovery p99: kill, pause | Failed |
|---|---|---|---|---|---|---|
| Before 1 | 21 to 99 | 327 to 453 | 44 to 56 | 123 to 151 | 2,785, 4,094 | 1,378 |
| Before 2 | 38 to 97 | 449 to 839 | 66 to **10,066** | 159 to 545 | 3,423, 4,094 | 2,139 |
| Before 3 | 16 to 99 | 323 to 386 | 41 to 47 | 121 to 141 | 2,953, 3,725 | 1,407 |
| After 1 | 43 to 61 | 229 to 243 | 36 to 39 | 98 to 105 | 3,523, 3,959 | 1,625 |
| After 2 | 80 to 85 | 222 to 294 | 36 to 45 | 101 to 117 | 3,221, 3,691 | 2,164 |
| After 3 | 54 to 64 | 241 to 262 | 36 to 38 | 101 to 106 | 4,060, 3,657 | 1,980 |

Before the faults, both commits had about 230, 36 and 98 ms. So a node at twice its load now has nearly its normal latency, for about 90 moves a second. Recovery from a kill was slower in two of the three pairs.
The commits also differ by a fix to the waiter limit.

## Open

WebSocket and peer connections have several fibers each, and do not move. No test shows that a saturated node moves nothing.
