# History checker

## Problem

The simulation shares the product's code, and its authors' assumptions. It also replaces sockets,
threads, signals and the S3 client. We needed a check of real processes that knows only the promises.
The workload and checks were written from the promises, the API, the protocol rules and the user docs,
before any product source was read. The source was read afterwards, to plant bugs and to diagnose the
first run. The WebSocket error codes and token fields, not yet documented then, came from it.

## Design: make the history easy to check

General linearizability checking searches over orders, and each unknown outcome widens the search. A run
has thousands of those. So that option was not built. Instead the data records the order:

- Each write appends a unique id to a `log` table and extends a hash chain. It returns its position.
- Each read returns the length and hash, which name one prefix in two numbers. The hash has 37 bits.
- The same transaction adds the id to one of eight rows on separate pages. Their sum exposes a partial
  transaction, or a read that mixes pages of two commits.
- The final export, read by the `sqlite3` command, is the true order and settles each unknown outcome.

Every check is then a comparison of positions and times. All clients share one process and clock. The
start time is taken before sending and the end time after receiving, so client delay can hide a small
violation but cannot cause a false one.

Each client keeps to one node and one kind of operation, so that an isolated owner still gets reads
while its writes block. Three of the four planted bugs are caught in that state. The `isolate` fault
waits until it observes the takeover instead of sleeping, which keeps it effective on a slow machine.

Partitions use TCP proxies and full disks use `RLIMIT_FSIZE`, because neither needs privileges. A proxy
holds blocked bytes and delivers them later, so a deposed owner's PUTs land after the takeover.

## Planted bugs

Violations in one run of about 30 s each. Each bug was caught in 5 of 5 runs, 3 of them on two cores.

| Bug | Required guarantee | Others that it broke |
|---|---|---|
| Early acknowledgement | `durability`: 11 | `linearizability` 343, `bounded-staleness` 89, `error-contract` 21 |
| No seal | `single-writer`: 92 | `prefix` 464, `linearizability` 300, `bounded-staleness` 205, `durability` 92, `error-contract` 75, `session` 2 |
| No lease check | `linearizability`: 44 | `bounded-staleness` 15, `error-contract` 14 |
| Ignored token | `min-token`: 103 | `session` 40 |

## Runs

No run below had a violation or a crash. The 32-core machine was shared, at a load average of 50 to 120,
so the rates say nothing about capacity. The product and workload changed between rows.

| Seed | Settings | Faults | Awaited takeovers | Seconds | Operations |
|---|---|---|---|---|---|
| 1 | default | 21 | 3 | 158 | 246,951 |
| 2 | short, overlap | 33 | 4 | 131 | 156,069 |
| 3 | short | 21 | 3 | 144 | 187,966 |
| 4 | short, overlap | 124 | 16 | 430 | 615,696 |
| 5 | default, overlap | 120 | 13 | 431 | 642,918 |
| 2 | short, overlap, two cores, Node.js 18 | 33 | 4 | 131 | 99,651 |
| 6 | short, overlap | 107 | 13 | 410 | 592,820 |
| 7 | default, overlap | 35 | 5 | 156 | 226,878 |
| 8 | short, overlap, seven kinds of fault, administration every 400 ms | 84 | 13 | 313 | 579,563 |
| 1 | default, two cores | 21 | 3 | 167 | 158,472 |
| 1 | default | 21 | 3 | 169 | 272,333 |
| 2 | short, overlap | 34 | 4 | 129 | 176,298 |

## What was found

The checker has found no new product bug so far. It missed one, and had faults of its own.

**A missed bug.** A read that followed a bulk commit in the same request returned the old state under the
new token. The first eight runs above passed with that bug present, because no request held both a write
and a read. One client now sends such requests, 5% of them large. With the fix reverted, a 19 s run
reports 19 `session` and 25 `token-order` violations. The same eight runs also missed the four ownership
faults that the simulation and review found.

**Nodes hung after a clock jump.** The first run violated `progress`: workers stalled for seconds or for
good. The first guess was a fiber that never yields. But all workers were in `epoll_wait`, and
`/proc/PID/fdinfo` showed a `CLOCK_MONOTONIC` timerfd due in 3,453,844 s, the 40 days of the jump.
libfaketime 0.9.10 shifts absolute timerfd deadlines even with `FAKETIME_DONT_FAKE_MONOTONIC`. A real
clock jump does not. `monotonic_timers.cc`, preloaded first, passes `timerfd_settime` to the kernel
unchanged. Since then the same jumps have caused no stall.

**A paused node died of SIGHUP** in two background runs at once, when a third process of their group
was killed. The likely cause is the signal sent to an orphaned process group with a stopped member.
Children now have their own sessions, and it has not recurred.

## Not covered

- A node's directory held only temporary files in these runs, so the old, corrupt and empty disk
  faults were plain restarts. They apply to whatever a node stores there.
- Writes to forks, imports, deletes, forks at a timestamp, WebSocket cursors, and cursors large enough to stream.
- Deliberate overload. The 429s in these runs arose during faults.
- Monotonic clock drift, and a power loss of the store.

## ThreadSanitizer needs the machine to itself

One of three ThreadSanitizer runs beside builds and other tests failed with "no takeover happened", without a violation. Store requests
timed out and a seal took 15 s, so the surviving nodes suspected the failed one but could not confirm it within the 20 s that the driver waits.
The test's faults, limits and seed are unchanged. CI now runs it after the other stages.

## Drivers and irregular requests

Over a million checked operations on 0.2.0 had shown neither sql-06 nor client-16. Every client closed its stream at the first error, and no
request wrote to a virtual table and failed. `--drivers` keeps one connection per driver across errors, and `--irregular` adds slow links,
abandoned requests, large cursors and stream state.

| Attempt on 0.2.0, 4 databases | sql-06 | client-16 |
|---|---|---|
| 60 s. A connection is replaced only after a broken link. | 523 `durability` violations and a corrupt export | Not shown: client-04 disabled each `libsql` connection early |
| 90 s. It is also replaced if `ROLLBACK` gets `STREAM_EXPIRED`. | 22 lost writes | Not shown by 32 refused `ROLLBACK`s. The fault closed all links of one node, which usually ended the transaction too. |
| 90 s. Half of the resets spare the owner's links, and a write follows each rollback. | 24 lost writes of clients without a driver | 89 lost autocommit writes of `libsql`, 17 of them within 5 s of a refused `ROLLBACK` |

The last workload had no violation on 0.3.0.

The checker used to accept its own 45 s timeout as an unknown outcome, and any 400 that named retention (K50). A timeout alone is not enough to
find a hang, because the next kill ends it as a broken connection. So the duration of each SQL request is now checked, less the time in which a
health check was slow. That also excuses a workload without CPU time. A node with `request_timeout` and `commit_timeout` of 100 s, a
`retention_period` of 0 and a store paused for 55 s gave 12 `progress` violations and 1 of `error-contract`. The default settings gave none.
With the whole cluster on one shared core, the longest request took 30 s of the allowed 45 s.

A hang of an administration request or of a driver is found only by the timeout of 120 s. After a clock jump, any fork's token may still expire.
