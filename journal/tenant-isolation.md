# Isolating a tenant that uses much CPU

## Problem

A long statement yields every millisecond, so a worker with 8 of them takes 8 ms per round. A point read needs a round or two, and a
wake several for each store request. One function call, such as `instr()` on large values, cannot yield for up to 2 s.

## Options

| Option | Outcome |
|---|---|
| Shorter time slices, or priorities among a worker's fibers | Not built: neither interrupts a function call. |
| Moving a running fiber to another thread | Not built: runahead's fiber shares unsynchronized state with it, and compilers cache addresses of thread-local variables. |
| **Separate, low-priority threads for a database over its share** | The kernel preempts them anywhere. |

Each worker keeps a CPU clock per fiber. Wall time would blame tenants for a busy machine. The first 2 ms of a request are free, and the
rest fills a token bucket. The allowance was 0.5 ms at first, which isolated an ordinary database in a wake storm (5,992 requests).

Statements that are running when the bucket overflows could stay for a minute, so they are discarded and restarted on the other threads. One
that has committed, streamed rows or belongs to an open transaction cannot restart. Together, those get one time slice at a time.
The low-priority workers have their own blocking pool, so a bulk commit's compression does not queue ahead of a wake's decompression.

## Result

`NODES=1 THREADS=4 bench/run noisy-neighbor --rounds 2 --reads 2000 --commits 300`: one tenant with 32 scanning and 32 bulk-writing
connections. The two runs were simultaneous, at a load average of 20 to 28 on 32 cores, before wake packs and with the 0.5 ms allowance.
Cells are p50 / p99 in ms, one run each.

| | Reads | Commits | Wakes | Scans finished |
|---|---|---|---|---|
| `isolate_tenants = false`, alone | 0.50 / 5.1 | 51 / 165 | 130 / 200 | |
| beside the tenant | 17 / 53 | 154 / 386 | 652 / 956 | 696 |
| Isolation, alone | 0.50 / 5.8 | 56 / 165 | 131 / 191 | |
| beside the tenant | 0.71 / 15 | 61 / 165 | 142 / 278 | 739 |

The p99 ratios fall from 10.3, 2.3 and 4.8 to 2.65, 1.0 and 1.5. Reads still miss the target of 2. The generator's own p99 lateness was 5 ms,
so that figure needs a quiet machine. The node was not confined to 4 cores, so the extra threads could also use other cores.

## Open

- A database's first long function calls still block shared workers, once in 10 minutes or once per wake.
- JSON decoding and encoding, flushes and compactions stay on the shared workers, as do floods of requests under 2 ms.
- 64 tenants each have their own burst. Beside those of [admission-control.md](admission-control.md), the ratios were 5, 11 and 5.
- A low-priority thread can be preempted while it holds a cache lock. The nice value of 10 was not compared with others.
