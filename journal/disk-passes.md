# Reading the disk cache in batches

## Problem

A wake from the [disk cache](disk-cache.md) took 9 to 10 ms of CPU time on `uuid` and on the applications, against a target of 8, and 80 to 90 reads. The first rule ran a pass once a statement had waited 3 ms for the disk,
and again whenever that wait had grown by a quarter. It bounded the latency of a scan, but left the first 20 reads of each statement serial, and most statements have few more.

## What a read costs

The machine is an AMD EPYC VM. Its disk is a virtio device with one queue, and serves about 50,000 reads a second. Reads of a block through io_uring, with `O_DIRECT`:

| | CPU µs per read | Wall µs per read |
|---|---|---|
| Serial | 48 | 140 |
| 16 at once, each submitted by itself | 10 to 12 | 20 |
| 16 in one submission | 7 to 9 | |

Most of a serial read's CPU time is the worker's sleep and wake-up. A pass costs about 130 µs, so it pays once it turns four serial reads into a batch.
`IORING_SETUP_COOP_TASKRUN` gained nothing in this test, whose thread is asleep when a completion arrives. That was misleading: a busy worker spent 5% of its time on the interrupts that the flag avoids.

The disk's rate is a limit too. At 82 reads per wake, 833 wakes/s would need 68,000 a second.

## Passes by the count of reads (b82e174d)

After four serial reads, a pass runs *without* a missing page: the page of the current read is already in memory. Its pages are read as one batch, and the statement waits up to 4 ms for all of them.
Another pass follows at once if the first found at least four pages and has reads that depend on them. So a join reads one level of its B-trees after another.
A pass that finds fewer doubles the number of reads before the next one, up to 64, and the prepared statement remembers that number.

`wake-storm --cached --rate 208` on 4 cores, `uuid` at 2 GB. Single runs on a loaded machine.

| | p50 / p99 ms | CPU ms | Reads | Wait for pages, ms |
|---|---|---|---|---|
| By time | 32.2 / 127 | 9.83 | 88.7 | 11.5 |
| By count | 28.9 / 112 | 8.81 | 79.7 | 8.1 |

The same commit stopped keeping the encoded bytes of an index that was read from the disk. The benchmark's set-up took 94 s for 3,500 forks before it, and 34 s for 2,500 after it.
The applications then took 30.9 / 153 ms and 9.75 ms of CPU time, of which zstd had 17% and the kernel 37%.

## One read for the layers' indexes

A 2 GB database has about 30 large layers, and each random page is in another one. So a wake read 15 to 20 indexes, each before the block that it locates. Inside a pass, that also split each batch in two.

| Option | Verdict |
|---|---|
| Keep the tree pack on the disk | 0.8 to 1.7 MB for each wake, also for a lookup. Not built. |
| Read all indexes as one batch | More reads than before, on a disk whose limit is their number. Not built. |
| Store them again in one piece, the *index bundle* | Chosen. It takes under 0.1% of the database's space. |

A wake reads the bundle once its reads of single indexes have cost as much, at the second one plus one for each 192 KiB. An index is still decoded only when it is needed.
The bundle has only the large layers, and its fingerprint is a hash of theirs. So it needs no directory and no invalidation, a flush does not rewrite it, and a peer serves it like a layer.

## Measurements

Other cores were compiling and other benchmarks used the disk, so the same binary took at least a fifth more CPU time than on an idle machine. Each pair ran side by side, on 2 cores each, at 90 wakes/s with one seed.
Databases have 2 GB, and the forks share one copy.

| Workload | Build | p50 / p99 ms | CPU ms | Reads | KB read |
|---|---|---|---|---|---|
| `social` and `tracker` | 1b5a944d | 57 / 250 | 17.1 | 82 | 838 |
| | With the bundle, one submission per batch, and the GET below | 47 / 179 | 15.3 | 67 | 948 |
| `uuid` | 1b5a944d | 35 / 195 | 12.7 | 71 | 886 |
| | 67f1ffa0, which also has [other scheduling](wake-scheduling.md). Its storm started about 17 s later. | 33 / 146 | 11.5 | 62 | 1,199 |

The manifest's GET now leaves before the file's header is read, and gets a third immediate attempt if the database is local, since the wake then waits for nothing else.
Only the number of reads is the bundle's own gain. The three changes were not timed separately: the noise exceeded each one's expected 3 to 8%.

`--cached --rate 208 --count 2500` on 4 cores with an `idle_timeout` of 5 s, one run each on the same loaded machine. The schemas are at f3759171 before its rebase, and the applications at 67f1ffa0.

| | `shop` | `helpdesk` | `metering` | `documents` | `wide` | `chat` | `uuid` | Applications |
|---|---|---|---|---|---|---|---|---|
| p50 ms | 24.8 | 28.6 | 25.4 | 26.3 | 30.5 | 26.0 | 37.1 | 34.6 |
| p99 ms | 96 | 138 | 105 | 125 | 118 | 105 | 281 | 139 |
| CPU ms | 5.8 | 7.9 | 6.9 | 8.1 | 11.6 | 7.5 | 10.4 | 10.8 |
| Reads | 26 | 34 | 29 | 32 | 27 | 44 | 71 | 69 |

The disk stalled for over 50 ms in the run of `uuid`, which had 56 timeouts.

## What stands in the way

No item dominates the applications' profile: SQLite with its passes has 16% of the samples, zstd 15%, the submission of reads 11%, and the memory cache about 7%.

- LZ4 on the disk would save about 11% of the CPU time. It needs a third more space, a second index and a transcoding of each copy, so it would cost a returning fleet more misses. Not built.
- At 70 reads per wake, 833 wakes/s still exceed this disk's 50,000 reads a second.
