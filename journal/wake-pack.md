# Wake packs

## Problem

With demand paging, a cold lookup in the 2 GB `shop` database took 6.6 serial rounds against a floor of 2.6, and a query over rows used before the
sleep took 8.2 against 1 (19.8 without runahead).

Unless stated, a row below is one run of `bench/run wake-storm --seed 1 --count 600 --rate 100`, with runahead and hedging. The 32-core machine had a load
average of 45 to 90, and the same configuration gave a W1 p99 of 120 ms in one run and over 1 s in another. Rounds are reliable. Times are given only for
the quiet runs, and a p99 of 171 samples is rough. W3 and W4 rounds count each wait, so overlapping requests inflate them.

## Design

- **Two objects, not one.** The working set changes in most awake periods, and the interior pages rarely. One object would upload about 800 KiB of
  unchanged pages at each sleep, and W2 would wait for them (10 ms at 80 MB/s, estimated). The split costs one GET per wake and one COPY per fork. One object was not built.
- **Validation by layer, not by LSN.** A packed page names its source layer, and is used only if that is the newest layer of the manifest that holds the page.
  One rule covers stale, newer, foreign and copied packs. A compaction invalidates the pages that it moves, until the next update.
- **A miss races the pack.** While a pack is in flight, a read also sends its block GET and takes the first answer. That cost about 0.8 GETs per wake (W2: 1.84 GETs).
  Since `4fb9b5a`, the read of page 1 waits up to 50 ms for the first pack instead, and W2 takes 1.3 GETs. That wait was not measured separately.
- **The tree pack is built from the layers,** in one code path for imports, bulk commits and growth. The first build reads about one block per packed page (1,484 interior pages at 2 GB).
- **Rewrites** happen after the release, and every 2 minutes while awake: the working set if over 1/16 of it is missing, the tree if 1/8 is stale. These thresholds were not tuned.

## Each pack by itself

Cells are mean rounds / p50 / p99 in ms.

| Packs | W1 | W2 | W3 | W4 | W5 | Store GETs per wake | MB per wake |
|---|---|---|---|---|---|---|---|
| None | 6.56 / 143 / 202 | 8.22 / 152 / 348 | 11.7 / 236 / 360 | 21.9 / 438 / 561 | 6.26 / 180 / 319 | 67.8 | 1.9 |
| Working set | 4.06 / 105 / 197 | 1.15 / 35 / 76 | 9.04 / 191 / 396 | 16.4 / 368 / 557 | 3.77 / 144 / 275 | 45.6 | 1.9 |
| Tree | 3.59 / 89 / 254 | 4.71 / 105 / 333 | 7.19 / 150 / 397 | 10.8 / 235 / 461 | 3.64 / 153 / 342 | 36.7 | 3.2 |
| **Both** | 2.78 / 67 / 120 | 1.10 / 30 / 56 | 6.27 / 119 / 200 | 9.89 / 191 / 253 | 2.89 / 121 / 202 | 30.9 | 3.6 |
| Both, tree of 256 KiB | 3.14 | 1.13 | 8.39 | 13.4 | 3.11 | 46.3 | 2.5 |
| Both, 3,000 wakes at 417/s, loaded machine | 2.76 / 97 / 347 | 1.13 / 46 / 200 | 6.09 / 168 / 575 | 10.0 / 289 / 797 | 2.87 / 169 / 398 | 30.2 | 3.4 |

The last row misses the p99 targets of W1, W2 and W3 with the same rounds as the quiet run. It needs to be repeated on an idle machine.

The store's figures include hedges. Giving pack GETs their own latency class, by sending a range, was expected to remove most hedged copies. It did not
measurably: 3.57 MB per wake before and 3.51 after.

## Encoding interior pages

This is the encoding of formats 1 and 2. KiB for all interior pages of `shop` at 2 GB. Each page is its own zstd frame, so a wake decodes only what it reads (30 to 50 µs per page).

| Encoding | Tables | Indexes | Total |
|---|---|---|---|
| zstd | 3,695 | 748 | 4,443 |
| Columns of child, key and offset differences | 962 | 563 | 1,525 |
| Also parsing the cells that a split removed | 492 | 535 | 1,027 |
| **Also subtracting the previous short index key** | 492 | 317 | 809 |

The unexpected cost was unallocated space. Log deltas need exact images, and the remains of removed cells took more than half of a table page's encoding.
With the second row the pack overflowed, and a primary key lookup took 2.86 rounds instead of 2.16.

## Size, history and other schemas

Mean rounds. The times of these runs were dominated by the machine's load.

| Database | W1 | W2 | W3 | W4 | W5 | MB per wake |
|---|---|---|---|---|---|---|
| `shop`, 2 GB | 2.78 | 1.10 | 6.27 | 9.89 | 2.89 | 3.6 |
| `shop`, 20 GB | 3.51 | 1.17 | 9.84 | 15.4 | 3.83 | 5.6 |
| `shop`, 2 GB after 200,000 random writes | 2.75 | 1.07 | 5.64 | 9.86 | 2.66 | 5.0 |
| `uuid` | 4.07 | 6.08 | 19.0 | 29.6 | 6.28 | 6.2 |
| `wide` | 4.40 | 1.10 | 13.7 | 18.8 | 4.60 | 10.5 |
| `documents` | 3.65 | 2.40 | 7.42 | 19.2 | 3.74 | 4.3 |

At 20 GB the lowest interior level of the largest trees does not fit, and W1 takes 1.26 times the rounds. W2 misses its one round on `uuid` and `documents`.
The cause was a working set above 512 KiB; `wake-storm.md` raises the limit and has the runs on an idle machine. Further objects for the lowest interior level were not tried.

[page-outlines.md](page-outlines.md) has the later design for the levels that do not fit, and the present division of the tree pack.

## Format 3

Packs were most of a wake's bytes. Format 3 (`aad5e24`) splits cells into entropy-coded integer columns and front-coded text, for leaves and outlines too. The same commit
changed how outlines [route ambiguous keys](page-outlines.md#ambiguous-keys-and-a-reserve), and the two parts were not measured separately.

`wake_experiments` with 3,000 wakes in virtual time, on `78cc433` with and without the commit. None of these schemas is held out any more. Cells are p50 / p99 in ms. *Build* is the
median CPU time of five first builds of both packs, and includes one awake period and one wake.

| Database | Format | W1 | W3 | W4 | GETs | MB per wake | Tree pack KB | Build, ms |
|---|---|---|---|---|---|---|---|---|
| `shop` | 2 | 60 / 106 | 99 / 189 | 177 / 266 | 27.4 | 2.16 | 873 | 160 |
| | **3** | 58 / 113 | 99 / 189 | 176 / 252 | 27.4 | 1.77 | 674 | 150 |
| `uuid` | 2 | 76 / 131 | 196 / 319 | 373 / 490 | 124.3 | 3.86 | 920 | 270 |
| | **3** | 76 / 123 | 196 / 306 | 351 / 446 | 119.4 | 3.86 | 957 | 310 |
| `wide` | 2 | 73 / 134 | 136 / 204 | 228 / 315 | 49.9 | 3.28 | 1,062 | |
| | **3** | 70 / 129 | 132 / 209 | 215 / 292 | 48.1 | 2.99 | 949 | |
| `chat` | 2 | 74 / 120 | 110 / 252 | 379 / 485 | 68.4 | 4.48 | 1,050 | 430 |
| | **3** | 65 / 114 | 108 / 229 | 357 / 436 | 53.0 | 3.55 | 997 | 340 |

A pack that fills its budget holds more instead of shrinking. On a real node, in two simultaneous pairs of 800 `shop` wakes:

| Format | Working set pack KB (first pair) | KB written per wake and sleep | CPU ms per wake | Per sleep | MB per wake |
|---|---|---|---|---|---|
| 2 | 292 | 263, 259 | 8.2, 8.1 | 1.8, 1.9 | 1.95, 1.93 |
| **3** | 238 | 221, 217 | 7.7, 7.8 | 1.9, 1.9 | 1.92, 1.88 |

The last column hides the gain. The tree pack's bytes fell by 23%, but the working set pack dropped below 256 KiB, where the local store counts the body of a cancelled GET as sent.

**Not copying a fetched pack** (`e843b27`) removed page faults that were 10% of a node's CPU time when it was made. That gain did not reproduce: with the copy restored on `78cc433`,
a wake took 9.2 ms against 9.0, and fetching packs 3.9% of the samples against 3.7% (one pair).
