# What a read costs at the peak, and the warm connection

## Problem

[The peak](peak-workload.md) cost about 370 µs of node CPU per read, although a warm lookup alone cost 24 to 39 µs. R1 also cost a quarter more than in release 0.1.0.

All figures are from VMs of 8 AMD EPYC cores. In `peak`, two variants ran at once with one seed, each with 4 workers on the same 5 cores. R1 used [the interleaving rig](batched-io.md#rig).
Only figures of one run are comparable, and differences under about 3% in `peak` and 2% in R1 are noise.

## The cost of each operation

One run per row, of `6e4964c` and of a build with changes 1 to 4 and the [clone](speculation-clone.md), and also with cheaper handshakes. The last column is a difference between rows, so the VM's drift makes it rough.

| Load per second | Cores before, after | GETs/s | Added cost of one operation |
|---|---|---|---|
| A. 1 wake and sleep | 0.07, 0.07 | 35 | Mostly the idle node. In a `shop` storm, a wake takes 9 ms and its sleep 3. |
| B. A and 3,870 warm lookups | 0.57, 0.57 | 117 | 130, 130 µs |
| C. B, with 5% of them lists and joins | 0.66, 0.62 | 391 | 440, 230 µs, including the first load of new keys |
| D. C and 100 transactions | 1.03, 0.93 | 635 | 3.6, 3.1 ms, for 2.4 GETs, 2.8 passes, the log and the flush |
| E. B, with 10% of them cold | 0.92, 0.85 | 1,012 | 890, 710 µs, for 2.3 GETs |
| F. D, with 10% of the reads cold | 1.54, 1.34 | 2,382 | 9.5, 7.8 ms per cold list or join, for 46 GETs |

**A warm lookup costs 130 µs at this rate, and 28 µs in a closed loop.** That explains why 1% of misses was still expensive. With 1,000 reads per worker and second, each one wakes a sleeping worker,
and its response wakes the client: those two kernel functions are 25% of the profile. Everything else takes about three times as long as in a batch, and no function exceeds 2%.
So cost per read does not extrapolate from a light load. With all of `f90e3c8` and a preallocated heap, 3 workers served the whole mix at 240 µs per read with 9,900 reads/s,
and at 203 µs when 13,500 overloaded them. **X1 is still missed by a factor of 4 to 5.** Misses and commits are about 60% of row F, and SQLite itself is 11 to 13%.

## Changes

A read kept its connection while it waited for the store, so a database had about 5. Its reads rotated over them, and each had a page cache of 192 KiB.

| Change | `peak` | R1 | Kept |
|---|---|---|---|
| 1. A read stops at its first miss and restarts on a spare connection, so one connection has a large cache | -1%, +1% | None | With 2 |
| **2. A lookup waits without a connection and runs again. The cache grows only for pages that it has evicted. A pass skips the cell size check.** With 1, 3 and 4: | -5%, -2% | | Yes |
| **3. Lists of freed small blocks in the guest, and prefetches of its page table and page 1** | | -2 to -7% | Yes |
| **4. The pool lists the memory of the last read, and prefetches it in one step; no store usage is read before a miss** | | -1 to -4% | Yes |
| **5. Take the most used connection, not the last released** | 0%, 0%; a quarter fewer page faults | -1 to -3% | Yes |
| **6. The guest knows a snapshot's size and lock without a call; no second switch of the segment base** | | 0 to -6% | Yes |
| The executable's code in huge pages | +3% | 0% | No |

We expected 5% from change 1 alone. It saved 2.5% in page reads, and lost most of that: cold reads filled the large cache with pages that were used once, and a new page of memory costs
more here than three reads from the storage cache. The spare connections also remained.

A statement counts as a lookup until it visits more than 3 entries, or one of its first four passes from a page without an outline finds another page. A program stops only in its first statement and time slice,
so a restart repeats little. It never stops while SQLite compiles, because SQLite ignores errors when it loads its statistics. The same path spares a replica the connection that each miss used to destroy.

Change 2 caused a regression that these runs missed, because they never filled the storage cache. A lookup read its page once to wait and again to use it, which promoted every
such page and displaced those of writers. In `overload`, a commit made 0.90 GETs instead of 0.17, and its p99 was 193 ms instead of 128. The second read no longer counts as a reuse, which gives 0.23 GETs and 137 ms.

## R1

In µs per read, the medians of three intervals in each of two runs:

| 0.1.0 | `6e4964c` | With all changes |
|---|---|---|
| 27.1, 25.7 | 34.3, 31.1 | 29.6, 27.0 |

**The regression went from 21-27% to 5-9%, and R1's 16.7 µs are missed.** Loopback TCP alone takes 10 to 12 µs. In profiles, about half of the regression was first accesses to an instance's own
allocator, static data and stack, and the switches to it. The rest were first accesses for usage counters, the tenant's entry in the run queue and the stop token, and more clock reads. The last three remain.

The p99 of 12.8 ms at half load did not recur. In 17 separate runs it was 1.7 to 3.0 ms for 0.1.0 and 1.7 to 3.6 ms for the later builds. The published run's generator was itself 7 ms late.
Those runs show a larger difference in throughput than the interleaved ones: with phases of 6 s, builds before change 5 served 28,000 to 31,000 reads/s per core, against 35,000 to 44,000. With 10 s and change 5 it was
29,000 to 36,000 against 37,000 to 42,000. The likely cause is that instances still grow during the first seconds.

## A missed page was read twice

A lookup waits for its missing page and then runs again. The cache took the second read for a reuse and promoted every such page, which displaced the pages of writers once it was full.
In `overload` at half load, a commit made 0.89 to 0.92 GETs instead of 0.17, and its p99 rose from 128 to 193 ms. The first hit of such a page no longer counts (`CacheRetention::kUnread`),
which gave 0.23 and 0.24 GETs, and 136 and 138 ms. The remainder is unexplained; the warm connection's own cache may hide hits.
