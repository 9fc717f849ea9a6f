# Page outlines

## Problem

W1 at 20 GB was 1.57 times that at 2 GB, and `uuid` missed four targets ([wake-storm.md](wake-storm.md)). Each interior level that the tree pack lacks is one
more serial round. The exact interior pages take an estimated 10 MB for `shop` at 20 GB and 110 MB for `uuid`, whose largest table has levels of
1, 9, 74, 592, 4,779 and 39,946 interior pages.

## Design

An outline keeps only what routes a key: the children and approximate dividers. Runahead renders it as an interior page, so SQLite itself descends through it, with
any collation or sort order, and one pass requests the whole path. The real connection never sees an outline, so a wrong one costs requests and cannot change an answer.

- **Ascending integer keys** become line segments from key to page number, exact to 8 pages. The pages around an estimate are fetched with it.
- **Other keys** are cut after the byte that distinguishes them from both neighbours: at first one byte later, and [now](#ambiguous-keys-and-a-reserve) by the variety of the following bytes.
- **The plan** samples each level, and spends `tree_pack_bytes` in descending order of gain per byte. Outlines of a level gain a round. Its exact pages gain only a
  GET more, which counts as a tenth of a round. That weight is a first guess.
- **A superseded exact page** serves as its own outline, for example after a compaction.
- **A rewrite** copies the outlines of unchanged pages. A first build reads up to 32,768 pages, which can exceed the 8 s of an update, so it stores a partial pack at
  half of that time and the next update continues it.

| Level, estimated from the plan's sample | Pages | Exact KB | Outline KB |
|---|---|---|---|
| `shop` 20 GB, `orders` | 9,200 | 3,942 | 190 |
| `shop` 20 GB, index of e-mail addresses | 550 | 879 | 256 |
| `shop` 20 GB, `orders_by_customer`, which stays out | 1,140 | 2,955 | 1,006 |
| `uuid`, second lowest level of `tasks` | 5,300 | 10,729 | 243 |
| `uuid`, lowest level of `tasks`, which stays out | 45,000 | 94,097 | 2,297 |

## Method

`wake_experiments FILE` runs the storm's wakes one at a time in virtual time, on the production storage engine, runahead and store scheduler, with the profile
`standard`. **CPU time is free there**, and W5 ends before its commit. Cells are p50 / p99 in ms. GETs and MB are per wake, with hedges. Rows have 3,000 wakes unless
stated, so the p99 of W4 and W5 rests on three samples. [wake-storm.md](wake-storm.md) has the runs on real processes.

**Tuned on** `shop` and `uuid`. `wide` prompted the read-ahead change below, and `documents` counted against smaller blocks. `chat` was not read or run before format 3.

## Result

"Off" is `page_outlines=false`. It packs only whole levels, so it leaves more of the budget unused than the first release did.

| Database | Outlines | W1 | W2 | W3 | W4 | W5 | GETs | MB | Tree pack KB |
|---|---|---|---|---|---|---|---|---|---|
| `shop` 2 GB | not needed | 60 / 110 | 26 / 56 | 99 / 186 | 180 / 249 | 59 / 104 | 29 | 3.3 | 873 |
| `shop` 20 GB | off | 78 / 143 | 27 / 57 | 153 / 282 | 290 / 368 | 75 / 114 | 46 | 3.1 | 495 |
| | **on** | 69 / 121 | 26 / 57 | 128 / 247 | 241 / 305 | 78 / 127 | 46 | 4.6 | 1,077 |
| `uuid` | off | 84 / 153 | 34 / 67 | 252 / 384 | 501 / 610 | 125 / 197 | 124 | 4.4 | 488 |
| | **on** | 75 / 128 | 34 / 68 | 212 / 315 | 366 / 454 | 95 / 152 | 127 | 5.4 | 920 |
| `wide` | off | 87 / 156 | 27 / 54 | 160 / 292 | 314 / 438 | 92 / 141 | 55 | 5.5 | 1,073 |
| | **on** | 74 / 144 | 27 / 57 | 147 / 276 | 239 / 391 | 79 / 133 | 55 | 5.0 | 883 |
| `documents` | not needed | 70 / 193 | 29 / 60 | 131 / 292 | 321 / 485 | 58 / 101 | 43 | 3.6 | 466 |

A saved round is worth about 10 ms of W1's median, not a round's 20: the round that remains waits for the slower of two GETs, and the pack is larger.

## Other changes, each by itself

Runs of 600 to 1,000 wakes.

- **Packed pages no longer count towards read-ahead**, and passes wait up to 50 ms for a pack in flight. The consecutive schema pages of `wide` looked like a
  scan. The two changes were measured together: 9.1 to 4.8 MB and 78 to 64 GETs per wake, and W1's median from 84 to 74 ms.
- **One zstd block per column** of an outline group: the pack of `uuid` has 750 KB instead of 858.
- **Bytes kept after the distinguishing one**, on `uuid`: 0, 1 and 3 give a median W4 of 450, 369 and 369 ms, and packs of 686, 750 and 911 KB.

## What failed

- **Fetching both children when a key starts with a truncated divider.** The index lookups of `wide` took 89 ms against 70 on `shop`, and the guess was that its
  clustered keys were mispredicted. They were not: W1 was 76 / 137 with the change and 77 / 138 without, and 77 / 127 against 78 / 127 on `uuid`. Removed.
  That conclusion was wrong for lists, and format 3 [restored it](#ambiguous-keys-and-a-reserve).
- **Exact pages only in the first half of the budget.** `shop` at 2 GB then outlines `orders`: the same latency, 2.8 MB instead of 3.2, but 39 GETs instead of 29.
  A smaller `tree_pack_bytes` makes that trade where bytes are scarcer than requests.
- **A better encoding of exact pages.** One zstd block per column made the pack of `shop` larger (887 against 873 KB), and level 13 reached only 819. A table page takes
  about 420 bytes, and the byte entropy of its columns is 280, so an arithmetic coder would save an estimated fifth to third of the pack. [Format 3](wake-pack.md#format-3) later saved 23%.
- **1,024 misses per pass instead of 256** left the range of `uuid` at about 155 ms.
- **A budget of 512 KiB or 2 MiB.** The median W4 is 401, 368 and 382 ms on `uuid` for 0.5, 1 and 2 MiB, and 307, 245 and 229 on `wide`. With 2 MiB, W1's median rises by 4 to 6 ms.

## Ambiguous keys and a reserve

**Ambiguous keys** (`aad5e24`). An outline sent a key that starts with a truncated divider to one side, which was wrong for a third of the lists over a text foreign key. At the lowest level such a key
now fetches both children. A prefix also keeps enough further bytes to take 8 values there, and 40 above, because separators and the high bytes of timestamps add no precision.
[The measurements of format 3](wake-pack.md#format-3) include both changes, which were not measured separately.

**A reserve for outlines** (`b06df10`). `tree_pack_bytes` rose from 1 MiB to 1.5, and the last third takes only the outlines of a level that is smaller than it. The limit on layer indexes fell by as
much, so the pack's GET is still hedged. With the commit reverted on `78cc433`, `shop`, `uuid` and `chat` have the same pack sizes and results. Only `wide` differs:

| `wide` | W1 | W3 | W4 | GETs | MB | Tree pack KB |
|---|---|---|---|---|---|---|
| Without the reserve | 72 / 121 | 139 / 212 | 222 / 316 | 48.2 | 2.97 | 941 |
| **With it** | 70 / 129 | 132 / 209 | 215 / 292 | 48.1 | 2.99 | 949 |

The gain is 7 ms of the medians of W3 and W4, in one run. It was not measured at 20 GB.

## Not built

- **Layers in B-tree order** would turn the 570 GETs of the `uuid` range into a few. A page's position would no longer follow from its number, and that map takes an
  estimated 1.2 MB at 2 GB and 14 MB at 20 GB.
- **A second pack of exact levels, fetched by lists and joins only,** saves an estimated 30% of a storm's bytes. About 20 later lookups of new keys would spend that
  again on interior pages, and each fork would need another COPY.

## Open

- The lowest level of a large index in random order costs about 4.5 bytes per leaf, so it stays out above roughly 150,000 leaves.
- A dense `WITHOUT ROWID` range is one GET per page.
