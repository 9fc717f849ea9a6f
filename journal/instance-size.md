# The cost of a sandbox instance in warm and mixed reads

## Problem

The [sandbox](sqlite-sandbox.md) was expected to cost under 10%. On [the interleaving rig](batched-io.md#rig), in µs of node CPU per operation, two runs each:

| Load | Release 0.1.0 | The sandbox's parent | The sandbox commit | Against its parent |
|---|---|---|---|---|
| Reads of 1 database | 22.4, 22.0 | 22.9, 22.3 | 24.7, 24.7 | +9% |
| Reads of 500 databases (R1) | 26.4, 26.6 | 28.1, 28.1 | 33.4, 33.0 | +18% |
| Commits to 1 database, closed loop, profile `local` (C2) | 121, 126 | 127, 128 | 142, 139 | +10% |

We suspected the stack switches. They are about 2% of the profile. The rest is first accesses to memory: each instance has its own copy of SQLite's
static data, allocator and stack, in 4 KiB pages, whereas native connections shared those and lay in huge pages.

The [mixed load](peak-workload.md) was worse. A read keeps its connection while it waits for the store, so a database had 5 connections. Each filled
its own 2 MB page cache, mostly with pages that were read once, and each checkpoint copied that cache twice. `memmove` was 13% of the node's CPU, and
page faults 7 to 19%.

## Changes

Each row compares one binary with and without the change. "Mixed" is node CPU at 4,500 reads/s, with both variants running at once on the same 5 cores.
R1 is CPU per read. Each figure is one run, and differences under 2% are noise.

| Change | Mixed | R1 | Kept |
|---|---|---|---|
| 1. The cache stays at 192 KiB until 256 consecutive page reads needed no store request | -9% | +4%, +5% | |
| **2. The same, but a new connection may grow until its first wait** | -10%, -9%; RSS -11%, -6% | +2.5%, +2.2% | Yes |
| **3. Prefetch the ranges that are at the same address in every instance** | | -2.6%, -3.8% | Yes |
| **4. Populate memory when it grows** | -2%, -1% | -2.2%, -1.4% | Yes |
| Offset the instances by 37 pages each, against TLB set conflicts | | -1%, +2% | No |
| Close only a quarter of the unused connections per trim | | 0%, -3% | No |
| The same, with 1 MiB of each pooled memory kept resident | +5% | | No |

With changes 2 to 4, R1 costs 12 to 15% more than the sandbox's parent in three runs. **The aim of 10% is missed.** The guest's `malloc` is still 1.5%.

Change 2 made `GivesTheSameResultsOnACorruptFile` fail, because runahead now changes what is cached. SQLite marks a page as initialized before it
checks the cell sizes, so it reports such a page only when it enters the cache. A hook now clears the mark, so every access fails alike.

## Fewer passes

With layer format 2, passes were 26% of the mixed profile: two for each query that missed, at about 370 µs each. A list or join runs one every
3 ms while its pages arrive. These changes apply to reads on a connection that has finished 8 programs, so not to a wake.

| Change | Mixed | Cold reads' p50 / p99 in ms, without and with | Kept |
|---|---|---|---|
| **5. At least 15 ms between an arrival and its pass, except for the last arrival** | -10%, -3% | 49 / 224, 47 / 214; 48 / 210, 49 / 222 | Yes |
| A lookup never runs a pass, even with an outline | -4%, -2% | 51 / 212, 55 / 233; 51 / 226, 53 / 226 | No |
| Both | -9%, -12% | 51 / 237, 55 / 243; 54 / 241, 55 / 247 | |

Page faults in the checkpoint's buffer were 6% of one saturated profile, so we kept several buffers per thread. That was dropped: with the new scheduler the
faults were gone anyway, and both versions used 3.67 cores.

## Result

At `364e961`, which also has the scheduler and layer format 2, R1 costs 34, 39 and 36 µs per read in three runs. That is 16 to 23% more than the sandbox's parent
and 22 to 26% more than release 0.1.0 beside it. At `d379ea4`, reads of one database cost 15% more than in that release, and commits 9 to 12% more.

## Statements that were compiled again

`sqlite3Reprepare` was 3.4% of the mixed profile. SQLite expires a statement whenever a parameter that affects its plan is bound or cleared, such as
Active Record's `LIMIT ?`. Such a parameter now keeps its value, and is not bound again if the next value is the same.

A hint comment with `min_token` changes with every commit, and was part of the statement cache's key. It no longer is. Neither change was timed by itself.
