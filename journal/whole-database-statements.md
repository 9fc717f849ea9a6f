# Statements that visit a whole database

## Problem

`PRAGMA integrity_check` did not finish on a database larger than the cache, and its timeout was a 503, so clients repeated it. Figures are single runs on a shared machine with profile `s3`.
*Events* is 300 MB with two random indexes on a node with 256 MiB. `uuid` is 2 GB on a node with 2 GiB.

The check looks up each row in each index: 3 million random reads for the events. They ran at 700 GETs/s from the store, and at 5,000/s from the disk cache.
**Wrong guess: that the disk cache would solve it.** It had all layers after 12 s, and the check would still have taken minutes.

## Changes

| Change | Before | After |
|---|---|---|
| The check first compares a table's indexes with it by [checksums of sequential scans](../src/sandbox/guest/index_comparison.c). Only a defect leads to SQLite's lookups, so the messages are SQLite's. | Events: timeout | 9 s, with or without a disk cache. Local SQLite took 9 s on that machine. |
| Runahead reported each unknown row of a `WITHOUT ROWID` table as out of order, and ended after 100. It now continues. | `uuid`: 12 GB fetched in 150 s, unfinished | 37 s and 2.5 GB. With 200 MB on 256 MiB, 16 s. |
| Passes after disk reads stay frequent while they find 32 pages, and a page that has been read may be requested again. These two were measured together. | 1.5 million lookups through an index of the events: 4,000 disk reads/s | 15,000 to 20,000/s, with less competing load |
| A timeout inside a wait for a page is 413, unless that wait took a tenth of the timeout | 503 | 413 with the cause |

The comparison reads a table once more. It is skipped below 2,048 pages, and after an earlier error. In a larger database, a malformed index record can give `SQLITE_CORRUPT` instead of a row that names the index.

## Limits

- **Other statements with millions of random reads beyond the cache still reach the timeout.** The lookups above need an estimated 80 s with a disk cache, and far more without one.
- **They fail at the timeout, not earlier.** We found no sound prediction. The bytes fetched again also grow in repeated scans that finish. A projection from the rate of page reads would not have stopped
  the check of the events, which had read 75,000 pages and needed 3 million.
- In that statement, the first 7 s had only serial GETs and 4 passes. We did not find out why.
- A scratch copy of the blocks for a node without `cache_dir` would duplicate the disk cache. Not built.
