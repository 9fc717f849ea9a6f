# Compaction

## Problem

Every flush adds a layer. A cold read needs the index of every sparse layer whose span includes the page (the *depth* below), and superseded
pages cost storage. One policy must serve a database that sleeps thousands of times after three small writes, where an extra PUT is
the cost, and one that flushes 40 MB of random pages every second.

## Mechanism

A compaction writes any set of pages, as of the base's LSN, as the newest layers at that LSN, and drops each layer that has no live page left.
Merging deltas, rewriting a base range and a bulk commit are all that one operation. Inputs need not be adjacent, and the policy cannot affect correctness.

## Policy

`NeedsCompaction` uses the manifest alone, and is evaluated once for each base.

1. Layers under half a range (32 MiB) are tiered by size, and merged at 8 per tier.
2. Larger sparse layers cannot grow, so they are tiered by density, and merged when 8 of a tier overlap. The outputs are narrower and denser.
3. Above 1.75 stored pages per database page, plus 1 MiB, the layers with the lowest live fraction are rewritten, about 8 ranges at a time.
4. A selection that covers half of a range, or 1/64 of a full range that has no base layer, is extended to a base layer.

## Measurements

`tests/storage/compaction_model.h` runs the production policy on page sets, with no I/O. Compaction finishes before the next flush, so these are the
policy's bounds, and they do not show that a node keeps up. Each variant changes one constant or disables one rule. Workloads, with 4 KiB pages:

- Wakes: 2 GiB, 3,000 flushes of 13 random pages.
- Random: 10,000 random pages per flush; 600 flushes at 2 GiB and 1,200 at 20 GiB.
- Growth: from empty to 2 GiB, 700 new and 100 random pages per flush.

Cells are write amplification (all pages written / pages flushed) and the maximum sampled depth.

| Variant | Wakes | Extra PUTs per wake | Random, 2 GiB | Random, 20 GiB | Growth |
|---|---|---|---|---|---|
| **Chosen** | 4.2 / 24 | 0.14 | 3.2 / 14 | 4.0 / 23 | 3.2 / 18 |
| Fan-in 4, one more size tier | 6.0 / 15 | 0.33 | 4.3 / 9 | 6.4 / 14 | 4.3 / 13 |
| Fan-in 16 | 2.8 / 41 | 0.07 | 2.7 / 20 | 3.3 / 33 | 3.0 / 33 |
| Space limit 1.5 | 4.2 / 24 | 0.14 | 3.6 / 12 | 4.6 / 22 | 3.2 / 18 |
| Space limit 2.0 | 4.2 / 24 | 0.14 | 3.0 / 14 | 3.9 / 24 | 3.2 / 18 |
| Without rule 2 | 4.2 / 24 | 0.14 | 2.1 / 40 | 1.9 / 394 | 3.2 / 18 |
| Without rule 4 | 4.2 / 24 | 0.14 | 3.2 / 12 | 4.1 / 26 | 3.1 / 20 |

Maxima with the chosen policy:

| | Wakes | Random, 2 GiB | Random, 20 GiB | Growth |
|---|---|---|---|---|
| Layers | 55 | 61 | 590 | 49 |
| Stored / live pages | 1.07 | 1.75 | 1.75 | 1.40 |
| Encoded bitmaps of sparse layers, KB | 36 | 223 | 2,353 | 55 |

Fan-in 4 exceeds the budget of 0.3 PUTs per wake, and 16 raises the depth by 40 to 80%. Rule 2 doubles the write amplification at 20 GiB, but without it
one cold read needs 394 indexes. Rule 4 matters less than expected: it lowers the layer count of a grown database from 56 to 49, and raises its peak
space from 1.12 to 1.40. The wakes never rewrote a base layer, so a fork keeps sharing its parent's.

## Open problem

After sustained uniformly random writes, the indexes of a 20 GiB database total over 2 MB, too much for a wake pack. No variant came close to
fixing that (1.8 MB at best), because the bitmaps describe millions of random pages. A cold lookup in such a database pays one more parallel round for up to 23 indexes.

## With wake packs

The policy is unchanged. The tree pack carries up to 2 MiB of indexes beside its pages. The limit was 2.5 MiB until outlines took the difference, and it no longer covers
all of the 2,353 KB above. In that worst case, which was not measured, a wake pays an estimated 26 ms of transfer, and some lookups still pay the extra round. The working set pack is validated without those indexes.

Measured at 2 GB, after 200,000 random write transactions: W1 took 2.75 rounds against 2.78 without them, but 8.6 GETs against 3.8, and a wake read 5.0 MB against 3.6.
The writes were offered at 5,000/s for 40 s and took 53 s on an overloaded machine. `wake-storm.md` has the 10-minute run.

## W6 after 10 minutes of writes

W1's p99 after the history was [1.32 to 1.43 times](target-measurements.md#w6-size-and-history) that of the imported database, against a target of 1.3.

A new history on `78cc433` (seed 4053351517, one node, load average 80 to 100) wrote 3,001,643 transactions at the offered 5,000/s. Flushes wrote 12.6 GB and compaction 5.7 GB,
a **write amplification of 1.45**. With the log, 23.1 GB went out in 37,601 PUTs. All requests cost $0.24, or **$0.08 per million transactions**. The database grew from 2.0 to 3.0 GB.
It ended with 46 dense layers and 22 sparse ones. Those hold 421 MB, have 220 KB of indexes, and overlap 18 deep. All rows below use this one history.

### Result

`wake-storm --source SOURCE --count 4000` at 417/s on three nodes of four threads, with seeds 21, 22 and 23. The machine was shared, with a load average of 20 to 29 on 32 cores.
The first two rows alternated, and include the cache of source layers below. The third ran afterwards. Each W1 has about 1,200 samples, and cells are p50 / p99 in ms.

| Source | W1, by seed | Ratio of p99 | W1 rounds | GETs per wake | MB | CPU ms | $ per million |
|---|---|---|---|---|---|---|---|
| Imported | 63 / 112, 67 / 133, 64 / 112 | | 2.63 | 27.4 | 1.88 | 8.1 | 17.2 |
| **History** | 72 / 121, 71 / 129, 71 / 123 | **1.08, 0.97, 1.10** | 2.56 | 27.8 | 2.57 | 9.4 | 17.4 |
| History, without that cache and `4fb9b5a` | 79 / 144, 80 / 169, 78 / 146 | 1.29, 1.27, 1.30 | 2.7 | 28.5 | 2.59 | 11.9 | 17.6 |

W6 is met, with an unchanged policy. The control of seed 22 was disturbed; against the other two, that ratio is 1.15. Two earlier simultaneous pairs, at a load average of 72 to 87
and without the cache, gave **1.36** and 1.02 (one node, 1,500 wakes at 130/s).

### Where the difference comes from

The history adds no round and no GET. It adds bytes to the tree pack, which every lookup waits for. `wake_experiments BUCKET_COPY --database NAME` wakes the stored layers
in virtual time, where CPU time is free. Rows have 12,000 W1 wakes.

| Database | W1 | Tree pack KB | Its transfer, ms |
|---|---|---|---|
| Imported, 2.0 GB | 58 / 107 | 674 | 8.4 |
| The history's 3.0 GB, exported and imported | 60 / 109 | 921 | 11.5 |
| The history's layers | 64 / 117 | 1,141 | 14.3 |

### Each change by itself

Shares are of a node's `perf` samples in a storm of 800 wakes on the history, one run each, with the change reverted on `78cc433` or applied to it.

| Change | Measure | Without | With |
|---|---|---|---|
| [Pack format 3](wake-pack.md#format-3), `aad5e24`. The exact interior pages of 3.0 GB fit again. | GETs per wake of the reimported file, virtual time | 36.5 | 27.5 |
| Search indexes in their stored form, and wait for a pack before requesting page 1, `4fb9b5a` | Decoding indexes | 10.2% | 4.8% |
| | CPU ms per wake, in two simultaneous pairs under heavy load | 12.0, 14.4 | 9.4, 13.1 |
| Cache the source layer of 256 recently located pages | Locating pages, with that decoding | 11.9% | 7.1% |
| Locate one page without allocating, `3ca98a7` | The same: no gain beyond the noise | 10.8% | 11.9%, 10.7% |
| Evaluate the policy once for each base, `04b328f` | The policy, with at most 800 awake databases | 0.17% | 0.05% |

Searching the stored form made decoding cheaper and each lookup slower: it scans up to 32 runs in each of 18 indexes, and runahead repeats its lookups. The cache removes the repeats.

### Rejected

- **Charging the indexes to the budget of exact pages,** tried with a smaller `tree_pack_bytes`. `orders` becomes outlines and the pack has 782 KB. W1 takes 63 / 114
  instead of 64 / 117, but a wake of the mix 60/15/10/5/10 takes 26.7 GETs instead of 19.0. The exact pages now fill 98% of their budget, so a slightly longer history makes this trade by itself.
- **Merging all sparse layers before a sleep.** The reimported row bounds its gain at 4 / 8 ms, and it would save about 1 ms of CPU time. It rewrites up to 421 MB here, which is 3% of this history's
  flushes, but a database with short bursts would pay that at every sleep. Not built.

## Databases that are never awake for long

Compaction started 2 s after a wake, so each shorter period added a layer for good: 2,500 writes with a requested sleep after each left 2,501 layers.

A compaction is now *overdue* at twice the limits: 16 layers in a tier, or twice the space. An idle, early or requested sleep then waits for one attempt, while the database still serves queries.
400 such periods leave at most 16 layers. Drains, hand-offs, revocations and changes of settings do not wait, and a failed attempt does not keep the database awake.

These alternatives were not built:

- **Merging in the release's flush** saves a PUT, but adds reads to the time in which writes wait, and bounds only the smallest tier.
- **Waiting for every due compaction** would delay ordinary sleeps after heavy writes. With the factor of 2, a database that compacts while awake rarely waits.
- **A limited wait** would abandon a large compaction at every sleep. Instead the request fails after 30 s, and the compaction continues.
- **Compacting after the release** needs a new rule, because a release raises the floor above the epoch's layers (G4).
