# The CPU time of a read at the peak

## Problem

X1 allows one region 10 busy cores, which is 80 µs per read with everything included. `peak --cached` on 200 MB files took 124 µs at `1b5a944d`.
**The target is missed.** The changes below gain 2 to 7% over HTTP, and about 5% more over WebSocket.

## Method

A VM of 32 AMD EPYC vCPUs without hardware counters. The node had 2 exclusive cores and a preallocated heap, and compilers kept 16 other cores busy.
The same mix cost between 115 and 197 µs per read, depending on that load and on the node's own utilization. So only two kinds of comparison count:

- *Alternating.* One process switches between variants every 100 ms, and its CPU clock is read at each switch. The standard error of a variant is 1.0 to 1.4%.
- *Side by side.* Two nodes run at the same time with the same seed, each on its own cores. Each figure is one run.

On this VM a dependent load takes 160 ns in 4 MiB and 420 ns in 500 MiB, the first use of a page 4 to 10 µs, and a sleep with its wake-up 31 µs of CPU time.

## Where the time goes

Each sample of a call graph profile counts for its innermost stage. A read includes 0.38 reads of the disk cache, 0.05 lists or joins, and 0.027 commits.
The roofline applies the measured minima to that mix: 10 µs for an HTTP exchange, 9 for a lookup, 10 for a disk read in a batch and 10 to decode a page.

| Stage | `1b5a944d`, 2 threads: µs of 124 | Roofline, µs | 8 saturated threads, % | WebSocket, % | TLS and tokens, % | 2 nodes, round robin, % |
|---|---|---|---|---|---|---|
| `send` and `recv`, with delivery over loopback | 16.9 | 10 | 12.3 | 15.6 | 14.5 | 18.1 |
| Polling, sleeping and scheduling | 8.2 | | 4.2 | 4.7 | 7.9 | 5.7 |
| HTTP, Hrana and JSON | 15.3 | | 11.9 | 15.2 | 10.5 | 12.9 |
| Routing, peer calls, connections and statements | 12.4 | | 12.5 | 11.5 | 8.7 | 16.7 |
| SQLite, with compilation | 22.4 | over 9 | 20.2 | 15.9 | 14.6 | 14.9 |
| Locating and caching pages | 6.8 | | 7.2 | 5.3 | 4.7 | 4.7 |
| The kernel's part of disk reads | 12.8 | 4 | 5.5 | 9.1 | 6.6 | 6.2 |
| Runahead's clones and batches | 7.7 | | 7.1 | 5.4 | 5.7 | 4.8 |
| zstd, for pages and for the log | 8.9 | over 4 | 6.7 | 5.9 | 6.7 | 3.9 |
| Commits, outside SQLite and zstd | 6.6 | | 6.0 | 5.0 | 4.7 | 5.3 |
| TLS | 0.5 | | 0.2 | 0.4 | 5.0 | 0.7 |
| Allocation and others | 5.7 | | 6.4 | 6.2 | 10.3 | 6.2 |

The WebSocket column precedes changes 1 to 4, and the other three follow changes 1 and 2. Checking a database's token is 0.8%. The profile of 8 threads shows no contended lock, and `pthread_mutex_lock` is 1%.

Side by side at 10,500 reads/s, the whole mix cost 143 µs, and warm lookups alone 76 µs with their wakes. So misses, lists, joins and commits are half of the time.

## Changes

| Change | Gain | Method |
|---|---|---|
| 1. `IORING_SETUP_COOP_TASKRUN`, so that a disk read's completion does not interrupt the worker | The interrupts were 4.2% | Profile. The one after the change used deferred task work. |
| 2. One call submits the disk reads of a scheduler turn | 3.0% | Alternating |
| 3. A WebSocket's writer yields once if more messages had arrived, so `open_stream` and its statement get one write | 4.8% over WebSocket | Alternating |
| 4. The size of JSON is estimated only for results above 2 KiB, in a vectorized loop | At most 1.4% | Its share in the profile before the change |

Side by side, `1b5a944d` took 160 µs, and a build with all four and other work up to `1e26cba2` took 157. That is less than the parts suggest. Consecutive runs around changes 1 and 2 gave 124 and 115.

## What did not work

| Attempt | Result |
|---|---|
| `IORING_SETUP_DEFER_TASKRUN` with an eventfd | With 1,000 concurrent reads, completions stayed in the kernel for ever: one call posts a limited number, and the rest is not signalled. Repeating the call while it posted any still hung once. |
| A worker without work sleeps until 0.5 to 1.5 ms after its last poll, to form batches | Between +3% and -2%, at 55, 70 and 80% utilization. Disk completions may have interrupted those sleeps. |
| No runahead pass for disk reads after a connection's eighth program | -1.7% and -0.4%, within the error |
| No runahead at all | -4% side by side, with 9% more disk reads, and a wake p99 of 1,091 ms against 470 on overloaded nodes |
| Not caching a block that a lookup has read from the disk | +0.3% |
| Not prefetching the warm connection | +0.1% |
| A resource ledger with 64 locks and atomic totals | 1.6 million pairs of charges per second on 8 threads, against 1.4, on a loaded machine. A region needs a tenth of that. |

A result cache was not built: it cannot gain anything on keys that rarely repeat.

## What stands in the way

- **The profile is flat.** No function in user space exceeds 4%, and that one waits for B-tree pages from memory. Even a getter takes 0.1 µs per call.
  We expected batches to warm the instruction cache, but decoding a request took as long on saturated threads as on ones that sleep.
- **The kernel is 24 to 36%.** Up to 7 points of that wake the client on the same machine, and 3 notify the virtual disk.
- **Busy cores overstate the cost at partial load.** Side by side at 6,300 reads/s, two threads used 1.04 cores and one thread 0.91, with a read p99 of 2.7 ms against 134.

One node of 16 threads was not compared with four of 4, and no run used 2 GB files, which cause more disk reads.
