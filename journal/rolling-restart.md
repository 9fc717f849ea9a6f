# Rolling restart under load

On SIGTERM a node fails `/readyz`, leaves the placement and releases its databases, 128 at a time. It forwards requests until it has
finished, so a write waits for its database's release and wake instead of failing. No stream is sealed and no lease is awaited.

`WAKEDB_DRAIN_DELAY=1s bench/run failover --fault restart --threads 2` restarts three nodes in turn under 5,100 commits/s on 1,500
forks of the 2 GB shop, on `standard`. Clients poll `/readyz` every 100 ms and never retry. The nodes (2 threads each), the store and
the generator shared one 8-core EPYC VM. Wake packs did not exist yet.

| Runs | Client errors | Lost or repeated writes | SIGTERM to ready | Write p50 / p99 meanwhile |
|---|---|---|---|---|
| 6 | 0 | 0 of about 205,000 each | 3.2 to 8.2 s | 69 to 87 ms / 1.4 to 3.1 s |
| 1 with `drain_delay` 0 | 0 | 0 | 3.5 to 6.0 s | 73 ms / 1.9 s |
| 1 with 300 databases and 900 commits/s | 0 | 0 | 1.7 to 3.0 s | 64 ms / 285 ms |

The p99 before the restarts was about 155 ms. `drain_delay` 0 worked only because releasing 500 databases takes longer than the clients'
polling interval; an idle node needs the delay. These runs had no interactive transactions or WebSockets.

## Failed runs

- With `--interactive-percent 5`, at load average 40 on 32 cores, the hottest database refused writes after 10 s in the queue for its write lock. The queue
  began before the first restart. The probable cause: a response inside a transaction waits for earlier commits to be confirmed (A4), about 55 ms with the
  lock held, and that database received about 26 such transactions per second.
- With `--interactive-percent 1` at load average 100, nodes refused wakes with 429 for lack of CPU time, and the restarts took over 45 s. No run with
  interactive transactions has passed yet.
- While the write lock was handed from worker to worker, the hottest database built a queue and one drain used its whole 25 s. After the write
  queue replaced that, drains took 3 to 7 s. One later run exceeded a `--fault-seconds` of 24.
- One run had 774 errors ("Too many open files") and lost nothing. Another timed out after its restarts, probably for the same reason.
  A restarted node inherited the generator's sockets, and the limit was 20,000 descriptors. `ChildProcess` now closes them. The runs above predate that fix.
