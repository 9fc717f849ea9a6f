# Predicting rows from an index's dividers, and counting rounds

## Problem

The slowest 1% of a wake storm are page loads. The node reported 6.1 rounds for a `uuid` wake against a minimum of 3.4, 22 against 11 for its page load, and 6 against 3 for a `shop` list.

## Method

`wake_experiments` and `cold_sql_experiments` on 2 GB in virtual time, on the profile `s3`, with a temporary trace of each prefetch and each wait, labelled with the page's B-tree and level from `dbstat`.
CPU time is free there. A page load is a tenth of the mix, so the storm's p99 is about the page load's p90. That quantile varies by about 8 ms between runs of 450 page loads.

## Most of the excess was the counter

`rounds` counted every wait. A list of 20 rows waits for the first, then for each later one that is slower than all before it: 3.6 times on average, within one parallel round.
A wait now counts only if its request was made after the last counted wait had ended. The count is that of the requests in series on the query's critical path. It still exceeds the depth of the
dependencies where chains of two or more requests overlap, and it is lower where a chain completes behind one slow request.

The traces of the page loads show these real rounds:

| Schema | Dependent leaves and the first round | Further rounds | Their cause |
|---|---|---|---|
| `shop` | 9 | 0 | |
| `chat` | 14 | 0 | |
| `uuid` | 11 | 2 | Each list waits for the lowest interior level of `tasks`, whose outlines would take 2.2 MB |

So only a design that breaks a dependency between leaves could help `shop` and `chat`.

## Design

A lookup through a secondary index reads the index's leaf to learn a rowid. But each divider of an index ends with a rowid too. If the index is in about the order of insertion (a ULID, a version 7 UUID,
a creation time, or the key of a parent row whose children are inserted with it), the two dividers around the missing leaf bound its rowids. A pass requests the table's leaves for that range with the index's leaf.
They are adjacent in their layer, so they take the one GET that the row would have taken a round later.

- **The guest only reports** that a column of the unknown row is needed, and names the missing child. A covering index, or a row behind a filter on unknown values, predicts nothing.
- **The host descends the table** through exact pages and outlines. It reads no leaf, so it decodes none of the pages that the query will not use.
- **Two adjacent pairs of dividers must be close,** within a quarter of the page size in rowids. With one pair, random indexes of tables with a few thousand rows often passed.
- **A range takes at most 64 KiB of pages.** With 128 KiB, no schema or application changed by more than the noise, and a fetch of that size is decoded whole in advance.
- **Only the pages in two layers are requested,** the two with most of them. See [below](#after-writes-and-at-20-gb).
- **Outlines keep the rowids** of such pages, in a section that earlier releases skip. That adds 44 KB to the pack of `chat`. Outlines that an earlier release wrote lack them until their pages change or are compacted.
- **Predicted pages are not findings of the pass.** A warm connection therefore still treats the statement as a lookup and skips the clone.

## Result

900 wakes with `--mix 2,0,3,5,0`, with the limit set to 0 and to 64 KiB. Cells are p50 / p90 in ms.

| Schema | Page load before | After | Join before | After | GETs of a page load | Its KB |
|---|---|---|---|---|---|---|
| `chat` | 461 / 535 | 388 / 456 | 246 / 286 | 202 / 236 | 149, 151 | 2,065, 2,950 |
| `shop` | 256 / 316 | 237 / 292 | 193 / 231 | 170 / 234 | 27, 27 | 199, 203 |

The join of `shop` takes 82 GETs instead of 73, because its `LIMIT` guesses twice the orders that it needs. `helpdesk`, `metering` and `documents` changed by less than the noise, and `uuid` has no such index.
Of 31 first queries of three applications, the three that join `line_items` to orders gained 19 to 29 ms. One of them takes 113 GETs instead of 99.

## Two smaller changes

- **A level may be exact in part.** The rowids pushed the lowest interior level of `messages` 20 KB over the limit for exact pages, and all of it became outlines: a list took 38 GETs and 920 KB instead of 28 and 230.
  The rows of `chat` above have that defect on both sides. The best level that does not fit now fills the remaining bytes, from its highest keys down.
  With that, the page load takes 384 / 449 ms, 126 GETs and 1,739 KB, against 456 / 533, 125 and 1,110 before all changes.
- **The tree pack holds the first leaf of each FTS5 index,** which lists its segments. Two searches of `wiki` went from means of 218 and 178 ms (12 samples) to 176 and 149 (30 samples).

**The held-out applications** were run once, at 200 MB, after the last change. Their 30 first queries took a mean of 116 ms and 35.3 GETs, against 117 and 35.5 before. Only one full-text search
changed by more than the noise, from 182 to 152 ms. So the prediction gained them nothing and cost them nothing.

## After writes, and at 20 GB

Updates scatter adjacent leaves over the layers of later flushes, so a predicted range can take a GET for each page. `chat` after `--history-writes 100000`, 700 wakes:

| Layers for one range | Page load | Its GETs | GETs of the join |
|---|---|---|---|
| 1 | 400 / 473 | 137 | 104 |
| **2** | 389 / 453 | 155 | 121 |
| 3 | 389 / 455 | 164 | 129 |
| Any | 384 / 449 | 168 | 132 |

The same history leaves the page load of `shop` at 243 / 296 and that of `uuid` at 471 / 536. The range of `uuid` takes 287 GETs instead of 66, because flushed layers are not in key order.

No file of 20 GB was run. A file of 2 GB with a tenth of the bytes per page (`--layer-index-bytes 33000`, `--tree-pack-bytes 170000`) stands for one. It lacks about 25 ms of the pack's transfer, and the deeper trees.

| Schema | Page load | Its GETs | Its MB |
|---|---|---|---|
| `shop` | 264 / 315 | 45 | 2.0 |
| `chat` | 439 / 510 | 133 | 6.3 |
| `uuid` | 552 / 629 | 170 | 5.3 |

Each large index with random keys then costs a round for its lowest interior level, and blocks have 64 KiB.

## The two further rounds of `uuid`

**Outlines of every level gained nothing.** With the limits raised, the tree pack had 3,443 KB instead of 1,765. The page load took 461 / 537 ms against 458 / 525, and a lookup 141 instead of 103.
So the two rounds are worth about 40 ms together, and the transfer costs as much. They are cheap because each row's two requests overlap with those of the other rows.

These were estimated and not built. Each gains at most about 50 ms on one schema, as one more hedge does on all.

| Design | Objection |
|---|---|
| Fetch those outlines only when a pass finds searches with unknown keys in the tree | They arrive after the first list has requested the pages, and need a third object for each fork. |
| Store each leaf's first key in its layer's index, about 9 bits per leaf, and find the block from the key | It adds 410 KB to each wake, and needs key order in the layers, which ends at about 3 GB. |
| Store an interior page with its leaves, across layers | Imports and compactions become external sorts, and the map from pages to blocks does not fit at 20 GB. |
| Store the path to each row with the entry of a secondary index | It would work at any size. But building it joins each index with its table, and every split makes it stale. |
| Let a real lookup skip the outlined pages, which are 34 of a list's 74 GETs | A wrong outline could then change an answer, and it saves no round. |
| Fetch a large tree pack as two ranges | About 9 ms for `uuid`, and an empty range for most databases. |

## On real processes

`wake-storm --rate 208 --count 4000` on 4 cores at `2b66679b`, without a disk cache, reported 10.3 rounds for the page load of `chat` and 13.9 for that of `uuid`, and 3.1 and 4.2 for all their wakes.
The machine was overloaded by other work and the node dropped most hedges, so the latencies of those runs say nothing about this change.
