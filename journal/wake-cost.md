# The cost of a wake on seven schemas

## Problem

At 417 wakes/s, 8 cores have 19 ms for each wake and its sleep. Only `shop` met [its latency targets](headline.md) there. `uuid` took 25 ms, and had never been profiled.

## Method

- **Virtual time:** `wake_experiments` with the line `--details --count 1000`, on `s3`. CPU time is free.
- **Real processes at half scale:** `wake-storm --rate 208 --previous-periods 200 --seed 1` on an 8-core EPYC VM (family 26). The node has 4 pinned cores. The store has the
  other 4, and shares one with the generator. Unless stated, a run has 3,500 or 4,000 wakes, so no database sleeps during it.

Each row is one run. **The VMs are noisy:** one build took 10.7 to 12.9 ms per `shop` wake under nearly equal settings, and two similar builds 12.7 and 7.1 without preallocation. Counts are reliable, and differences of
under 15% in CPU time or p99 are not. Latencies are p50 / p99 in ms.

## What a wake needs

Virtual time, at `6e4964c`, without hedges. Each wake also reads its manifest and two packs.

| Schema | Layer GETs: mean | Lookups | List | Join | Range | Page load | Layer KB | Working set KB | Tree pack KB: indexes, pages, outlines | Total MB |
|---|---|---|---|---|---|---|---|---|---|---|
| `shop` | 10.3 | 1.0, 2.0 | 21 | 74 | 2 | 27 | 80 | 227 | 142, 642, 0 | 1.1 |
| `metering` | 12.6 | 2.1, 2.0 | 21 | 36 | 28 | 60 | 110 | 267 | 544, 334, 0 | 1.3 |
| `documents` | 11.6 | 1.1, 2.2 | 28 | 39 | 8 | 51 | 130 | 692 | 384, 391, 0 | 1.6 |
| `helpdesk` | 13.7 | 1.0, 2.0 | 40 | 62 | 6 | 46 | 150 | 496 | 164, 869, 0 | 1.7 |
| `wide` | 13.0 | 2.4, 5.6 | 25 | 74 | 5 | 35 | 150 | 383 | 539, 299, 621 | 2.0 |
| `chat` | 23.6 | 2.9, 2.0 | 28 | 93 | 2 | 125 | 210 | 590 | 251, 520, 448 | 2.0 |
| `uuid` | 36.7 | 3.9, 2.1 | 74 | 150 | 73 | 154 | 350 | 1,061 | 798, 401, 508 | 3.1 |

- Few GETs are wasted. A row of `uuid`'s largest table needs three interior pages and a leaf, because its 104 MB of interior pages fit in no pack.
- With this design, `shop` needs 13.3 GETs and 1.1 MB. **The target of 1.2 MB leaves room for no early hedge.**
- The claim and the release cost $10 per million, and those GETs $5.3. With a tenth of the wakes writing, $20 including the sleep also excludes early hedges.

## Where the CPU time went

| Share of samples | `uuid` at `6e4964c`: 41 ms, overloaded | `uuid` late in this work: 17 ms |
|---|---|---|
| Page faults | 36% | 2% |
| `send` and `recv` | 12% | 16% |
| OpenSSL | 17% | 12% |
| zstd | 4% | 11% |
| Runahead's passes, with their page faults and lookups | 11% | 15% |

**Wrong guess: that decoding was the problem.** Layer indexes and outlines were each under 2%, and loading the schema 0.5% (11% on `wide`). The first use of a megabyte cost about 4 ms on these VMs.
The largest gains therefore came from other changes: the preallocated heap took `uuid` from 23.1 to 16.8 ms in one pair, and a handshake became three times cheaper.

## Hedges

A Monte Carlo model of `s3`. Cells are the mean ms of a round of that many GETs.

| Quantiles | Attempts per GET | 1 | 3 | 20 | 80 |
|---|---|---|---|---|---|
| None | 1.00 | 32.7 | 50.9 | 90.6 | 125.8 |
| 0.9 | 1.10 | 32.4 | 49.9 | 85.2 | 111.2 |
| 0.5 | 1.50 | 31.1 | 46.7 | 75.3 | 97.7 |
| 0 | 2.00 | 24.8 | 37.2 | 62.9 | 84.8 |
| 0, 0.5 | 2.33 | 24.6 | 36.7 | 60.1 | 78.6 |
| 0, 0 | 3.00 | 21.6 | 32.1 | 53.2 | 70.6 |

A third immediate attempt saves a single GET 3.2 ms. The hedge at 0.5 saves a round of 20 only 0.4 ms per attempt. The storm's p99 is a page load, which is mostly narrow rounds.

**Chosen: `0, 0, 0.9` for up to 4 GETs, and `0, 0.9` for over 16 and for packs.** Saturated workers drop the third attempt, and all early hedges of wide rounds and packs.
Virtual time, before and after. The second figures include other changes to runahead; `shop` and `uuid` had W4 medians of 257 and 455 ms before those.

| Schema | W1 median | W3 median | W4 median | Attempts per wake |
|---|---|---|---|---|
| `shop` | 77, 72 | 139, 146 | 271, 260 | 30.2, 29.3 |
| `metering` | 89, 86 | 145, 139 | 330, 314 | 35.6, 35.1 |
| `documents` | 80, 74 | 146, 144 | 308, 288 | 33.1, 33.0 |
| `helpdesk` | 81, 78 | 152, 152 | 289, 272 | 37.4, 35.9 |
| `wide` | 102, 97 | 160, 146 | 307, 282 | 36.5, 36.5 |
| `chat` | 96, 91 | 153, 150 | 487, 466 | 60.8, 58.6 |
| `uuid` | 112, 105 | 229, 230 | 491, 463 | 89.8, 84.2 |

### Packs: no policy has both the latency and the bytes

We expected a hedge that is sent only while the first byte is missing to keep most of the latency. It keeps some of the p99 and none of the mean. The same model, for the first round:

| Hedges of packs | Copies | `shop`: mean, p99 | `uuid`: mean, p99 |
|---|---|---|---|
| **0, 0.9** | 2.03 | 46, 100 | 65, 120 |
| 0.5, 0.9 | 1.58 | 54, 111 | 73, 132 |
| **0.75, 0.875** (above 100 MiB/s per worker) | 1.37 | 55, 116 | 74, 136 |
| The same by total latency, as before | about 1.35 | 55, 122 | 75, 152 |
| 0.9, 0.95 | 1.15 | 56, 126 | 75, 145 |

On real processes, `shop` with `hedge_large_gets_early = false` took 1.52 MB instead of 2.28, and 89 / 346 instead of 80 / 320. It saved no measurable CPU time (7.5 against 7.0 ms), nor did it on `wide`.
Early hedges therefore stay, up to a rate that only `uuid` exceeds in the storm. A duplicate's body is received into a small buffer and dropped; that gain was not measured.
A transfer that takes twice as long as recent ones is still hedged. On a congested link, only the stalls of large GETs are.

## Other changes, each by itself

| Change | Gain | Cost |
|---|---|---|
| Over TLS, losers below 4 MiB are not cancelled | `uuid`: 1.68 to 0.65 handshakes per wake | 0.3 MB more |
| An index from a pack keeps no copy of its bytes, and is evicted with the pack. A prefetched single block is transient. No pack is evicted while a query waits for a page, which used to fetch it again and pin it. | Together, in overloaded runs: peak RSS of `uuid` from 2.6 to 1.8 MB per wake, and of `shop` 12% less | After an eviction, the next miss waits for the pack |
| A program's passes share the pages that they found | Their lookups: 11.5% to 6.6% of `uuid`'s samples | References to up to 1 MiB |
| Outline sections of 256 cells instead of 768 | Their decoding: 3.6% to 2.9% of samples | Tree packs up to 4% larger |
| A sleep keeps an evicted working set pack unless the new set is twice as large, and reads no index of a dense layer | 2.99 to 2.4 PUTs per wake and sleep. A sleep of `uuid`: 7.4 to 1.4 ms; of `shop`: 3.5 to 1.1 | That period's pages are not packed. Before, they *replaced* the stored working set. |
| Passes wait only for the tree pack, and for 100 ms instead of 50; a pack is not moved within its buffer; vectorized prefix sums | Not measured separately | W2 of `shop`: 0.9 layer GETs instead of 0.4 |

Dropping the copy of an index introduced a defect: a rewritten tree pack lost its indexes. No test failed. The run after a write history showed it, with 20.7 GETs per lookup instead of 3.2. It now has a test.

## What failed or was not built

- **Later hedges for pages with slack.** The upper interior pages of a `uuid` row are needed a round after they are requested. Hedging them from 0.75 saved 10% of the attempts of W3 and W4,
  added 6 to 8 ms, and showed no gain on real processes (16.9 against 17.0 ms). Removed.
- **A branch-free entropy decoder** did not lower its share of the profile measurably.
- **Late hedges for all wide rounds** would save `uuid` an estimated 3 ms, and add 100 ms to its page load.
- **Fetching a tree pack as parallel ranges** gains an estimated 9 ms on `uuid` and 2 ms on `shop`. The size is unknown before the first round, so small databases would pay for empty ranges.
- **Letting a real lookup descend through outlines,** and accepting only an exact match, would nearly halve the GETs of `uuid`. An estimated three quarters of its lists would have a misrouted row and take more rounds.
  It is the only large gain that we see for that schema.

## Result

Half scale. "After" includes the preallocated heap and all other changes of the same days. Ratios are p99 over the roofline's, for W1 to W5; the target is 1.15. Parentheses include the sleep.

| Schema | Before | CPU ms | After | CPU ms | Ratios | GETs | MB | $ per million |
|---|---|---|---|---|---|---|---|---|
| `shop` | 98 / 436 | 11.9 (15.1) | 81 / 336 | 7.4 (8.4) | 0.73, 0.84, 1.00, 0.82, 1.00 | 29.1 | 2.24 | 17.7 (24.8) |
| `metering` | 196 / 1,577 | 15.9 (19.7) | 100 / 412 | 8.8 (9.8) | 0.78, 0.86, 0.98, 0.85, 0.93 | 35.5 | 2.58 | 20.2 (27.3) |
| `documents` | not run | | 89 / 387 | 10.1 (11.7) | 0.63, 0.81, 0.95, 0.72, 0.94 | 32.5 | 3.28 | 19.0 (26.4) |
| `helpdesk` | 220 / 2,349 | 17.2 (22.2) | 95 / 384 | 10.6 (12.4) | 0.76, 0.92, 1.14, 0.91, 0.98 | 35.0 | 3.35 | 20.1 (27.1) |
| `wide` | 849 / 11,576 | 22.0 (26.0) | 107 / 383 | 11.4 (13.0) | 0.97, 0.86, 1.14, 1.01, 1.06 | 36.2 | 4.15 | 20.5 (27.6) |
| `chat` | 807 / 7,248 | 20.9 (25.2) | 105 / 598 | 12.7 (14.0) | 0.84, 1.15, 1.13, 0.93, 0.96 | 55.8 | 4.17 | 28.3 (35.3) |
| `uuid` | 10,133 / 37,447 | 41.4 (46.6) | 147 / 696 | 13.9 (15.3) | **1.30, 1.59, 1.60, 1.39, 1.18** | 62.6 | 3.87 | 31.1 (37.9) |

Storms of 60 s, whose second half has as many sleeps as wakes. These and the row of `uuid` above scale two settings to the 4 cores: `wake_pack_growth_bytes` of 32 MiB, and 8 GiB preallocated.

| Schema | All | CPU ms | Ratios | GETs |
|---|---|---|---|---|
| `shop` | 82 / 337 | (9.1) | 0.75, 0.79, 1.00, 0.80, 0.98 | 29.1 |
| `chat` | 123 / 740 | (15.1) | 1.07, **1.38, 1.39**, 1.11, 1.11 | 44.3 |
| `uuid` | 160 / 753 | (16.6) | **1.51, 1.81, 1.79, 1.42, 1.30** | 56.0 |

- All seven schemas carry the rate without a refusal. **`uuid` has little slack and misses every class.** Two 60 s runs before the last change to sleeps overloaded, after 25 and 35 s. At 156 wakes/s its p99 was still 705 ms.
- `chat` is at the limit: in the longer run it lost hedges and missed two classes.
- `shop` **misses** 4 ms and 1.2 MB, and meets $20 only without its sleep. `uuid` misses twice the first two, and meets $40.

### Size and history

`shop` at 130 wakes/s without preallocation, with 70% W1 (2,800 samples). The target is 1.2 times the first row.

| Database | W1 | p99 ratio | GETs per lookup | MB per wake |
|---|---|---|---|---|
| 2 GB, before and after the other runs | 83 / 162; 78 / 155 | | | 2.16; 2.20 |
| 20 GB | 98 / 187 | 1.15; **1.21** | 3.7 | 4.54 |
| 2 GB after 3 million writes in 10 minutes | 96 / 201 | **1.24; 1.30** | 3.2 | 2.41 |

After the history, a lookup by primary key takes 3.1 GETs, probably because the grown table has outlines in place of exact pages.
