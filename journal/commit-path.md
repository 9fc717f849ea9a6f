# The commit path

## One database at 10,000 commits/s

One database reached 3,700 commits/s while its node used 1.2 of 8 cores. Each writer took a connection and then waited for the write lock,
so every transaction ran on another thread and a connection with an invalid page cache, after a thread wake-up.

Programs that hold the write lock throughout now enter a `WriteQueue` before they take a connection. Without contention the caller runs its
own program. Otherwise one fiber runs the queued programs back to back, on the connection that made the last commit.

| `standard`, insert transaction, 2,048 clients, idle 32-vCPU machine, 3 s | Commits/s | Node cores | Largest tail MiB |
|---|---|---|---|
| Lock hand-off, three runs | 3,361 to 3,728 | 1.3 | 4.8 |
| Queue and retained connection (not measured separately), one run | 12,224 | 1.8 | 7.1 |

Two more runs of the second row exceeded the 40 s allowed for the whole scenario. The cause was the benchmark's read-back, which scanned all new
orders of a customer for each of 20,000 writes. In a reproduction the load ended after 19 s, and the read-back was still running 50 s later.
The check now derives the order's primary key from the commit's LSN. A run of 300,000 commits then completed and read back 20,663 of them.

Waking each caller's worker was a quarter of the queue fiber's profile, so callers are now resumed once per 1 ms slice.
That change was not timed by itself.

### Sustained load

At a load average of 85 on 32 cores, 30 s at an offered 10,000/s reached 5,947 commits/s with a 6.8 MiB tail and no error. Page misses were not
the limit: 7 GETs for 300,000 commits. The thread of the queue fiber was: it was on a CPU 74% to 88% of the time in two profiles. Its time went
to SQLite (19%), the kernel (19%), mimalloc (14%), page checksums (7%), delta encoding (5%) and copies (4%).

Each pair below is three alternating closed-loop runs of 4 s with 2,048 clients, at the same load average. Cells are median (range).

| Change by itself | Commits/s without | Commits/s with | Node CPU µs per commit, without / with |
|---|---|---|---|
| Resume confirmed callers outside the pipeline's mutex (dropped) | 6,589 (6,566-7,287) | 7,046 (6,426-7,441) | 184 / 193 |
| `MIMALLOC_DECOMMIT_DELAY=1000` instead of 25 ms (off) | 6,561 (6,370-6,717) | 7,080 (6,735-7,161) | 192 / 172 |

The first is within the spread of the runs. The second won all three pairs, probably through fewer page faults on new page images.
It is not the default because its effect on idle RSS and on the memory limit was not measured.

| 30 s at an offered 10,000/s, one run each | Load average | Commits/s | p50 / p99 ms | Largest tail MiB | Peak RSS MiB |
|---|---|---|---|---|---|
| Default | 19 | 9,582 | 774 / 1271 | 7.91 | 586 |
| Decommit delay of 1,000 ms | 33 | 8,918 | 1791 / 3699 | 7.32 | 980 |

A page miss still stalls the whole queue for one GET, so a database with a cold working set commits far more slowly. This benchmark warms its
keys and does not show that. Prefetching for queued writers was not tried.

## Batch interval

The interval is now the mean PUT latency, limited to between `min_batch_interval` (8 ms) and `batch_interval` (14 ms). In the simulation this
leaves `standard` unchanged and takes p99 on `express` from 22.4 to 16.6 ms, for 138 instead of 79 PUT/s. Equal settings give a fixed interval.

With real processes (one run each, 15 s of point updates at 1,700/s over 500 databases, load average 38), p50 / p99 were 59.1 / 164 ms at
76 PUT/s on `standard` and 14.4 / 35.9 ms at 121 PUT/s on `express`. Both miss the target and have not been repeated on an idle machine.

## A shared stream or one per database

`log_benchmark streams PROFILE`: the real writer in the simulation, 1,700 commits/s, Zipf(1) over 500 databases, 60 virtual seconds, one seed.
Latency excludes CPU time, which was not compared. Dollars are per node and use the `standard` prices for both profiles.

| Profile | Streams | p50 / p99 ms | PUT/s | GET/s | Dollars per hour |
|---|---|---|---|---|---|
| `standard` | **shared** | 54.5 / 147.5 | 79 | 3 | 1.43 |
| `standard` | per database | 50.2 / 142.7 | 1,671 | 4,554 | 36.63 |
| `express` | **shared** | 10.6 / 16.6 | 138 | 0 | 2.49 |
| `express` | per database | 6.6 / 15.1 | 1,804 | 2,800 | 36.50 |

Separate streams gain 4 ms for 15 to 25 times the cost, and each needs its own lease probes. The server has no switch for them; the benchmark
keeps the comparison. Lowering `batch_interval` makes the same trade more cheaply (group-commit.md).
The page delta encodings are compared in page-deltas.md, and have no switch either.
