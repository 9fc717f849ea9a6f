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
