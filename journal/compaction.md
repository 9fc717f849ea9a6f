# Compaction

## Problem

Every flush adds a layer. A cold read needs the index of every sparse layer whose span includes the page (the *depth* below), and superseded
pages cost storage. One policy must serve a database that sleeps thousands of times after three small writes, where an extra PUT is
the cost, and one that flushes 40 MB of random pages every second.

## Mechanism

A compaction writes any set of pages, as of the base's LSN, as the newest layers at that LSN, and drops each layer that has no live page left.
Merging deltas, rewriting a base range and a bulk commit are all that one operation. Inputs need not be adjacent, and the policy cannot affect correctness.

## Policy

`NeedsCompaction` uses the manifest alone.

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

The policy is unchanged. The tree pack carries up to 2.5 MiB of indexes beside its pages, which covers the 2,353 KB above. That replaces the extra round by an
estimated 30 ms of transfer, so wake time still depends on write history in that worst case, which was not measured. The working set pack is validated without those indexes.

Measured at 2 GB, after 200,000 random write transactions: W1 took 2.75 rounds against 2.78 without them, but 8.6 GETs against 3.8, and a wake read 5.0 MB against 3.6.
The writes were offered at 5,000/s for 40 s and took 53 s on an overloaded machine. `wake-storm.md` has the 10-minute run.
