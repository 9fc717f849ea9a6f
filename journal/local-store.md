# The local store's disk layout

## Problem

Benchmarks run against `wakedb store`, so it must not be their bottleneck: 50,000 ranged GETs/s,
5,000 durable PUTs/s and 2 million objects. A write must be invisible until it is durable, and
400,000 forks must not fill the disk with copies.

All figures are single runs on a 32-core VM with ext4 (no journal) on a virtual disk.

## Option 1: a file per object

This was the plan, with COPY as a hard link. A microbenchmark of only its system calls (write 4 KiB,
fsync, rename, fsync the directory; 256 directories; load average 3) gave these PUTs/s:

| Threads | Temporary files in one directory | Temporary file beside its target |
|---|---|---|
| 1 | 918 | 1,107 |
| 16 | 2,754 | 5,296 |
| 64 | 2,148 | 8,095 |

One thread that appends 4 KiB and calls fdatasync made 1,958 calls/s. The cost is per sync, and this
layout needs two per object. It meets the target only with dozens of blocked threads, before any
HTTP work. It also needs workarounds for ext4's 65,000 links per file and 255-byte names, and a lock
that hides a key between its rename and the directory's fsync. It was not built.

## Option 2: extents and an index log (chosen)

Bodies of up to 1 MiB are appended to shared 64 MiB files. One committer takes every queued
mutation, checks the conditions in order, syncs the data, appends one checksummed batch to the index
file, syncs that, and only then updates the in-memory index. That is two syncs per batch, and
conditional writes are atomic with no per-key lock. A larger body has its own file, which its writer
syncs, so the committer does not wait to write it.

COPY adds a reference to the same extent: a hard link in the index, with no link limit. Ranges are
never reused, so a slow reader needs only its reference. Space is freed by punching holes and
deleting empty files, with no compaction of data. The price is 4 KiB alignment.

Measured with wrk and 4 worker threads, while builds kept the load average at 18 to 35:

| Load | Connections | Requests/s | p50 / p99 ms |
|---|---|---|---|
| GET, random 25,000-byte ranges of one 256 MiB object in the page cache | 64 | 81,900 | 0.5 / 5 |
| the same | 4,000 | 80,000 | 15 / 639 |
| the same, with 3.1 M objects stored | 64 | 77,700 | |
| PUT of 4 KiB | 1 | 669 | 1.1 / 13 |
| | 16 | 1,470 | 11 / 25 |
| | 64 | 6,350 | 9 / 25 |
| | 256 | 14,100 | 16 / 39 |
| COPY | 2,000 | 68,300 | |

At equal concurrency these PUT rates are below option 1's microbenchmark, which ran on a quiet
machine, so the two tables do not show which is faster there. What they show is that batch time
grows slowly with batch size, so throughput follows the offered load without more threads. GETs that
miss the page cache were not measured.

With 3.1 M objects, nearly all copies of one: 487 MiB RSS, 4 ms for a LIST of 1,000 keys, and 12 s
to restart after SIGKILL with the same object count.

With 4,000 connections, 88 to 1,125 requests per run passed wrk's 2 s timeout, because the runtime
accepted one connection per pass of a busy event loop. A build that drains the backlog had no
timeouts and a p99 of 125 ms.

A GET reads on its worker with `RWF_NOWAIT` and uses the thread pool only on a cache miss. The wrong
guess was that this suits tmpfs too: it refuses the flag, so every read took two thread switches and
the store served 23,500 GETs/s. Reading directly in that case gives 121,000.

## Injected latency

A request takes effect on arrival and its response waits for the sampled time, so real I/O is inside
the latency. The consequence is that a write is visible well before its acknowledgement, which S3
allows. p50 / p99 in ms over 2,000 requests of 4 KiB, including a Python client's overhead:

| Profile | GET | Specified | PUT | Specified |
|---|---|---|---|---|
| `standard`, 50 connections | 26.8 / 95 | 25 / 100 | 42.1 / 148 | 40 / 150 |
| `express`, 8 connections | 5.3 / 10.1 | 4 / 8 | 7.1 / 11.1 | 6 / 10 |

On a busy disk a batch took 9 to 16 ms, more than `express` specifies, so put the store on tmpfs to
measure that profile under load. wrk is the wrong tool for this check: it reported a GET p99 of
942 ms on `standard`, because its correction for coordinated omission multiplies the 2 s stalls.

## Not done

- The index file is compacted only at start. At 4,000 PUTs/s it grows by an estimated 1 GB an hour.
- SIGKILL is tested, but power loss is not. strace confirms the order: write body, sync, write
  index, sync, reply.
