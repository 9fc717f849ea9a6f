# Batched system calls, and one owning core per database

## Problem and roofline

R1 allows 16.7 µs per read, and 43% of a warm read's profile is the kernel. [Earlier passes](warm-path.md) dismissed io_uring without measuring it.

On these VMs a thread that only receives 350 bytes and sends 1,100 over loopback takes 9 to 10 µs, which includes delivering the response to the client.
That leaves about 7 µs for HTTP, JSON, routing and SQLite, which take 14 to 18. No function of those exceeds 5%.

## Rig

VMs of 8 AMD EPYC cores, whose speed changes by up to half within a minute. The node has 4 cores, and the generator and the store the others. All variants
run `reads --databases 500 --keys 64` at once, and SIGSTOP lets one node run at a time for 80 ms. Only the figures of one run are comparable.

## io_uring

A server without any parsing, on 4 threads, so its gain is an upper bound. Cells are µs of server CPU per request without the simulated work: median (range) of five alternating runs.

| Connections per thread; work per request | epoll, `recv`, `send` | epoll, then one submission each for all receives and all sends | Multishot receive, provided buffers, registered files, deferred task work |
|---|---|---|---|
| 128; none | 9.2 (8.5-10.7) | 9.4 (8.8-9.6) | 8.8 (8.6-10.7) |
| 128; 10 µs | 10.2 (9.2-10.9) | 9.6 (9.2-10.9) | 10.4 (9.9-11.2) |
| 4; 10 µs | 13.7 (13.1-14.6) | 15.0 (13.6-15.4) | 13.0 (11.2-13.9) |

The time is in TCP and in waking the client, not in entering the kernel. The best difference is 0.7 µs, which is 3% of a warm read and within the spread.
Container runtimes often forbid io_uring, so it would also be a second event loop beside epoll. It was not built into the node.

## One owning core

Thousands of reads per second of node CPU, and in parentheses the closed loop's throughput relative to the first row. Three runs.

| Design | 1 | 2 | 3 |
|---|---|---|---|
| **A request runs on its connection's worker** | 26.8 | 25.0 | 24.8 |
| The handler runs on the worker that the database's name selects | 25.6 (90%) | 23.5 (89%) | 24.4 (94%) |
| Four nodes of one thread, and clients that connect to the owner | 24.2 (72%) | 23.5 (79%) | 25.0 (85%) |

The last row shares nothing and has no hand-off, so we expected it to show the possible gain. There is none: most databases leave a core's cache between two of their
reads anyway, and hot ones already have a connection per worker. With Zipfian databases, the owner of the hottest saturates while the others
idle. That build spent about a tenth of its CPU on renewing idle store connections, in all rows, which can hide a small gain. The present design stays.
