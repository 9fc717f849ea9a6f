# The layout of a layer

## Problem

Layers of version 1 are in page order, with one zstd frame for each 64 KiB block. A miss fetched about 27 KB and decoded 16 pages, and a scan of a table whose pages
interleave with others fetched a median 12 times its own bytes. Any other order needs a map from page numbers to positions, and a wake must have that map after its first round.

## Design

Layers still cover ranges of page numbers, so the compaction policy, forks, restores and the rule that validates wake packs are unchanged. Only the order within a layer is free.
The map is exact, is part of the layer's index, and travels in the tree pack. Each property has a price in bits per page, and a writer buys what fits in `layer_index_bytes` per database.
That was 768 KiB in the tables below, and is now 1 MiB, shrinking above 2 GB to a third at 20 GB.

| Property | Bits per page |
|---|---|
| The sizes of blocks of 4 pages | 0.6 to 1.0 |
| A group for each B-tree | 0.5 (`documents`) to 1.5 (`chat`); 7.4 for the 200 trees of `wide` |
| Overflow pages after their leaf, with key order for the full-text index | 4.9 on `documents` |
| Key order for random keys | log2 of the group's blocks, up to 12, for the pages of that tree |

A wake loads up to one index for each page that it reads, so an index is searched in its stored form: a wavelet tree for the groups, and byte planes with checkpointed sums for the rest.

**Finding a page's tree.** Records do not tell: two indexes on integer columns look the same. Labels spread from the schema's roots as pages pass the writer.
In a flush, a page that joined a tree has a changed parent, so the topmost changed page inherits its old label from the previous layer's index. In an import, the parent of an index page is
as likely to come later in the file as earlier. Such layers are uploaded in page order and rewritten at the end, copying their frames. That needs no local disk, but stores the database twice for a moment.

## Frames and dictionaries

`frame_benchmark FILE` on 16 MB of each 2 GB file, zstd level 1. Cells are the compression ratio / µs to decode one frame on a loaded machine. The dictionary has 32 KiB, trained on other pages of the file.

| File | 64 KiB | 16 KiB | **Page** | Page with a dictionary |
|---|---|---|---|---|
| `shop` | 2.56 / 62 | 2.42 / 23 | 2.28 / 8 | 2.63 / 11 |
| `uuid` | 2.65 / 72 | 2.47 / 27 | 2.17 / 12 | 2.72 / 8 |
| `helpdesk` | 2.94 / 82 | 2.77 / 34 | 2.41 / 12 | 2.90 / 10 |
| `documents` | 2.49 / 64 | 2.39 / 23 | 2.07 / 8 | 2.43 / 10 |
| `wide` | 2.55 / 99 | 2.38 / 34 | 2.05 / 14 | 2.52 / 13 |
| `chat` | 2.57 / 73 | 2.27 / 26 | 2.08 / 11 | 2.51 / 7 |
| `commerce` | 2.34 / 111 | 2.37 / 40 | 2.28 / 14 | 2.33 / 13 |
| `social` | 2.22 / 121 | 2.31 / 36 | 2.26 / 14 | 2.24 / 11 |
| `tracker` | 2.41 / 74 | 2.44 / 27 | 2.36 / 10 | 2.41 / 9 |
| `wiki` | 1.84 / 119 | 1.91 / 41 | 1.86 / 14 | 1.82 / 15 |

Frames of one page cost 12 to 24% of space on the six wake schemas, and a dictionary recovers all of it. On the four applications they cost at most 3%, and a dictionary gains at most 2%.
A dictionary for each layer would add 1 MB to a wake at 2 GB. One for each database would be an object that forks, collection and moves must track. It was measured here only, and is not in the format.

## Orders

`wake_experiments FILE --layer-order N`, or `--format-level 1 --block-bytes 65536`: 1,000 wakes of 2 GB in virtual time, with profile `s3` and one fetch queue for all rows. CPU time is free.
*Scan* is the bytes fetched per byte of a tree's frames, as the median / maximum over its trees. Latencies are medians in ms, because a p99 of 100 to 300 samples varied more than the rows differ.
GETs and MB are per wake, with packs and hedges.

| Schema | Order | Stored MB | Index KB | Scan | W1 | W3 | W4 | GETs | MB |
|---|---|---|---|---|---|---|---|---|---|
| `shop` | version 1 | 798 | 18 | 12.7 / 21.4 | 72 | 136 | 231 | 26.5 | 1.96 |
| | page | 911 | 40 | 5.8 / 14.3 | 73 | 134 | 243 | 26.9 | 1.63 |
| | tree | 910 | 120 | 1.02 / 1.13 | 74 | 134 | 269 | 30.1 | 1.74 |
| | **key** | 910 | 143 | 1.02 / 1.03 | 75 | 145 | 265 | 30.2 | 1.78 |
| `uuid` | version 1 | 753 | 17 | 11.3 / 19.1 | 101 | 277 | 468 | 115 | 6.23 |
| | page | 936 | 48 | 3.9 / 7.0 | 98 | 269 | 466 | 116 | 4.45 |
| | tree | 937 | 128 | 1.02 / 1.03 | 102 | 276 | 479 | 115 | 4.59 |
| | **key** | 937 | 293 | 1.02 / 1.03 | 107 | 276 | 467 | 110 | 4.92 |
| `helpdesk` | version 1 | 697 | 25 | 12.4 / 30.9 | 74 | 146 | 296 | 41.1 | 3.29 |
| | page | 861 | 61 | 4.2 / 8.6 | 77 | 152 | 292 | 42.6 | 2.72 |
| | tree | 861 | 127 | 1.03 / 1.24 | 80 | 154 | 287 | 37.3 | 2.76 |
| | **key** | 861 | 165 | 1.02 / 1.10 | 83 | 154 | 296 | 37.3 | 2.83 |
| `documents` | version 1 | 808 | 28 | 3.5 / 12.5 | 88 | 169 | 409 | 41.7 | 2.58 |
| | page | 988 | 55 | 2.5 / 4.3 | 98 | 179 | 460 | 47.4 | 2.11 |
| | tree | 988 | 86 | 1.02 / 1.02 | 99 | 178 | 465 | 46.4 | 2.11 |
| | **key** | 991 | 384 | 1.02 / 1.03 | 79 | 144 | 305 | 33.1 | 2.57 |
| `wide` | version 1 | 805 | 21 | 12.8 / 14.4 | 87 | 172 | 281 | 46.1 | 3.26 |
| | page | 1,020 | 49 | 4.0 / 4.5 | 96 | 177 | 296 | 47.0 | 2.63 |
| | tree | 1,021 | 513 | 1.02 / 1.03 | 104 | 165 | 311 | 36.4 | 3.47 |
| | **key** | 1,021 | 539 | 1.02 / 1.03 | 101 | 164 | 311 | 36.5 | 3.55 |
| `chat` | version 1 | 782 | 19 | 11.9 / 18.9 | 85 | 150 | 450 | 56.7 | 4.05 |
| | page | 979 | 55 | 5.6 / 12.5 | 90 | 159 | 468 | 61.1 | 3.31 |
| | tree | 979 | 149 | 1.02 / 1.03 | 99 | 157 | 483 | 60.9 | 3.38 |
| | **key** | 979 | 252 | 1.02 / 1.03 | 98 | 164 | 469 | 60.8 | 3.62 |

Version 1 has 64 KiB blocks throughout here. The first release gave the layers of `uuid` 16 KiB.

After `--history-writes 150000`, in flushes of 5,000:

| Schema | Order | Flushed MB | Write amplification | Stored MB | Index KB | Scan | W1 | W3 | W4 | GETs | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `shop` | version 1 | 541 | 1.51 | 949 | 78 | 5.3 / 21.4 | 77 | 136 | 238 | 25.7 | 2.15 |
| | page | 563 | 1.52 | 1,069 | 101 | 4.5 / 14.3 | 75 | 142 | 248 | 26.2 | 1.88 |
| | tree | 563 | 1.52 | 1,068 | 192 | 1.03 / 2.14 | 77 | 142 | 273 | 30.2 | 1.97 |
| | **key** | 563 | 1.52 | 1,068 | 218 | 1.03 / 2.13 | 80 | 141 | 274 | 30.4 | 2.01 |
| `uuid` | version 1 | 1,029 | 1.78 | 1,374 | 264 | 11.2 / 19.1 | 102 | 283 | 469 | 117 | 7.01 |
| | page | 1,208 | 1.80 | 1,675 | 305 | 4.0 / 6.8 | 103 | 281 | 472 | 118 | 5.17 |
| | tree | 1,209 | 1.80 | 1,676 | 467 | 1.03 / 2.62 | 111 | 282 | 471 | 118 | 5.49 |
| | **key** | 1,209 | 1.80 | 1,676 | 625 | 1.03 / 2.62 | 107 | 275 | 472 | 117 | 5.80 |

`cold-sql --seed 1` on an 8-core VM, one run each. The sums leave out the 100,000-row DELETE, which exceeded the 10 s timeout in all three.

| Order | Within the Q2 bound | Geometric mean of the ratio | Rounds | GETs | MB | Node CPU s |
|---|---|---|---|---|---|---|
| page | 69% | 0.74 | 583 | 102,118 | 2,220 | 66 |
| tree | 80% | 0.56 | 506 | 18,969 | 1,565 | 38 |
| **key** | 86% | 0.57 | 494 | 18,270 | 1,563 | 36 |

## Each change's own gain

- **Page frames in 16 KiB blocks** cut the layer bytes of a `shop` wake from 0.24 to 0.09 MB, and the decoding of a miss from 62 to 8 µs.
- **Grouping by tree** is nearly all of the gain for scans. It halves the layer GETs of `wide` (22 to 13).
- **Overflow pages after their leaf** remove a dependent round: W4 of `documents` falls from 465 to 305 ms, and W1's p99 from 290 to 160.
- **Key order** gains little in these tables. It lowers the worst scan, and makes a range one GET in each layer, which pays only for ranges of more pages than there are layers.

## Wrong guesses and costs

- **Grouping was expected to help wakes, and it slows most of them.** The index adds 2 to 10 ms of transfer to the first round. In page order, rows that were inserted together
  also share a block across tables, so an order's leaf often brought its items. Losing that costs W4 of `shop` 25 ms. `layer_order = "page"` restores both for a fleet that never scans.
- **Key order for the large table of `uuid`** did not fit in 768 KiB. With 1 MiB on real processes at 104 wakes/s, its range takes 69 GETs instead of 533 and a median 297 ms
  instead of 479, and a wake 64 GETs instead of 80 for 0.8 MB more. An earlier pair of runs, limited by page faults, favoured the smaller index.
- **Transfers are slower.** For 2 GB on 8 cores and a store without latency, an import takes 9 s instead of 4.5, an export 3.2 s instead of 2.7, and a verification 3.9 s instead of 1.8.
  Rewriting three layers at once gained under a tenth, and was removed.
- **A smaller tree pack** (300 KiB, with outlines for exact pages) saved 0.7 MB per `shop` wake on real processes, but took 51 GETs instead of 29 and 12.1 ms of CPU instead of 10.2.

## Not built

- **A position derived from the parent**, which needs no map. SQLite caches parents for a long time, outlines only estimate children, and a parent changes after its child is stored,
  so the full map remains necessary as a fallback that costs a round. Fence keys in place of positions would survive changes, at an estimated 1 to 2.5 bits per page.
- **Key order across layers**, which makes a range exactly one GET. Imports, exports and compactions would become external sorts of the whole database.

## Open

- At 20 GB the budget is 0.5 bits per page, so blocks have 16 pages and the largest trees stay interleaved. A database that grew keeps the larger indexes of its early layers.
- A scan of a tree with many superseded pages also fetches those in its blocks: up to 2.6 times its bytes above.
- Nothing rewrites a layer only to change its layout. Pages that come from a layer of version 1 without their ancestors are grouped by the shape of their records.
