# The cost of a sleep

## Problem

At 417 wakes/s, `cold-storm` fills 8 cores, and its p99 rose to seconds once databases also slept. In a profile of `f8d5241` (4 cores, 150 wakes/s,
`idle_timeout` of 5 s), a wake and its sleep took about 20 ms, of which the sleep had an estimated 19%:

| Part | Share of samples |
|---|---|
| Splitting pages into columns for the working set pack | 6.9% |
| zstd, for compression and decompression together; about half is estimated to be the pack's | 13.7% |
| Selecting the pack's pages, and loading the stored pack | 2.1% |
| Checking every page of the tree pack for staleness | 0.6% |
| Closing the connection, and releasing the primary's pages | 0.9% |

The encoding ran on the thread pool, whose threads have the priority of the workers. It also shared a class with queries that had run for 10 ms.

**Wrong guess: that the wake has other large parts.** Outside the GET path and runahead, decoding packed pages takes 2.7% without its zstd, the cache's lookups and insertions 2.5%,
layer indexes 0.9%, parsing the schema 0.8%, and growing the instance 0.4%. We changed none of them.

## Cheaper encodings

Bytes / µs to encode / µs to decode a page, for up to 1,000 random pages of each 2 GB file, on a loaded machine.

| Pages | Columns (kept) | zstd 1, as in a layer | zstd -1 | LZ4 |
|---|---|---|---|---|
| `shop`, table leaves | 1,587 / 40 / 16 | 1,808 / 31 / 12 | 2,184 / 16 / 5 | 2,476 / 9 / 1.4 |
| `shop`, index leaves | 538 / 31 / 13 | 1,664 / 18 / 9 | 1,803 / 12 / 5 | 2,644 / 6 / 3 |
| `shop`, interior table pages | 309 / 31 / 14 | 3,233 / 13 / 7 | 4,106 / 3 / 0.2 | 4,050 / 5 / 0.7 |
| `uuid`, index leaves | 1,827 / 24 / 9 | 1,864 / 21 / 8 | 2,566 / 14 / 3 | 2,706 / 8 / 1.3 |

**Wrong guess: that the columns are the cost.** zstd is over half of it. zstd alone saves at most 40% for leaves, the faster encodings make them 1.4 to 5 times as large, and every later wake transfers that.

## Not built

- **Copying a page's frame from its cached block.** It needs no format change. But the blocks of lookups are transient, and by estimate last 1 to 2 s in a storm, against an idle timeout of 30 s.
- **Writing only after a pack would have been useful.** A first period has no such evidence, and class W2 has only one previous period. Recording the evidence costs the PUT anyway.
- **Skipping packs above a CPU utilization.** Returning databases would then cost more GETs exactly when the node is busy, which sustains the overload.
- **A `SCHED_IDLE` thread.** A fiber cannot abandon it, so other processes on the machine could stall a requested sleep.

## Choice

The sleep's fiber encodes in slices of 16 KiB in `WorkClass::kIdle`, which gets 1/64 of the time of ready wakes. At most 16 packs are encoded at once. One that waits for 2 s, or then takes 2 s,
is skipped, and the stored pack stays. The pack's bytes are unchanged. A tree pack whose layers equal the snapshot's is not examined; that was not measured by itself.

`cold-storm --count 12500 --seed 1` at 417/s with `idle_timeout` of 10 s, on 8 pinned cores of an idle machine, in alternating runs:

| Commit | p50, ms | p99, ms | CPU ms per wake | KB put per wake |
|---|---|---|---|---|
| `7e1ae85` | 293, 303, 390 | 1,128, 1,132, 2,869 | 18.1, 18.0, 19.1 | 59, 58, 47 |
| `9659426` | 296, 277, 253 | 1,149, 728, 604 | 18.2, 18.3, 17.4 | 36, 46, 49 |

The latency no longer climbs during the run, but the ranges overlap and **the target of 500 ms is missed**. Before any sleep, the p99 of a 5 s window was already 585 to 1,191 ms.
A sleep is no cheaper: it uses other time. That time is also what the low-priority workers would get.

A spike of 3 s at four times the rate needs at most 9 ms per wake to be over 5 s later (7,090 wakes in 64 core-seconds). No change to sleeps can give that, and it was not run.
