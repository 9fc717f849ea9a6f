# Large statements on a cold database

## Problem

At `6e4964c`, a cold `DELETE` of 100,000 rows with 7 indexes took 12.6 to 16 s, and local SQLite 2.0 to 3.5. A log of each pass, with its duration and findings, showed the causes:

- **Passes took about 60% of the time.** A pass really deleted its rows, and had to keep each changed page. It reached its memory limit after about 250 new pages, 30 times over.
- A write ran one more pass after each miss, for the commit's free pages. It rarely found any.
- Each round fetched the holes that the previous one had left in the same indexes.
- An isolated program sent all its GETs from its own worker, where each step of a handshake waited for SQL.

The roofline is the sandbox's own time for the statement, about 1.35 times local SQLite's, plus 0.25 s of rounds and 0.7 s to upload the commit: about 4.3 s where local SQLite takes 2.5.

## Design

- **A pass applies 512 writes.** Later ones only search for their entry, and add their size to the leaf's count of free bytes, which tells when a balance would need the siblings.
- **Rent or buy.** A request counts the runs of blocks that it needs from each tree, at 64 KiB per run. When they have cost as much as the tree, or as its part in one layer, it fetches all of that.
  A pass then skips writes to that tree. The count belongs to the request, so it survives the restart on a low-priority worker.
- **A long pass reports its pages as it goes.** It ends when the statement's page has arrived and a report starts no request.
- An isolated program's bursts use the other low-priority workers.
- A bulk commit computes the checksum of the old pages during its upload, and the write set is a hash table. These two were not measured by themselves; the ordered map had 6% of the profile.

## Each change

Single runs on a shared 32-core machine with 4 workers and profile `s3`, in ms. Differences under 20% are noise.

| Added | 5,000 rows | 100,000 rows | Passes for 100,000 |
|---|---|---|---|
| Nothing | 1,798 | 13,170 | about 60 |
| Whole trees, bursts on other workers, no pass after a miss | 1,632 | 9,501 | 24 |
| Skipped writes, and **a pass that ends 50,000 instructions after its last new page** once the statement could continue | 1,836 | 11,523 | about 65 |
| That rule replaced by reports; parts of trees; the count survives a restart | 1,184 | 5,629 | 7 |

## What failed

- **The early end** above. In an index that is read in order, a new leaf comes only every 100 rows, so each pass ended before it.
- **Reports during a scan** split its ranges: a `GROUP BY` over an index took 277 GETs instead of 95. A pass that finds pages quickly now reports once.
- **Counting a block again after the restart** doubled the demand. An `UPDATE` that needs 8 MB fetched 249 instead of 106.
- **Moving the running guest to the other worker** would save the restart, which repeats about 60 ms of CPU time. Its stack can hold a signal frame of the old thread. Not built.

## What the generator found

`cold-search` with seeds 11 to 14, replayed by `cold_sql_experiments`. The 160 statements took 5,743 rounds before and 480 after the first three changes, which were measured together.

| Statement | Cause | Rounds before | After |
|---|---|---|---|
| `WHERE filter ORDER BY score DESC, id LIMIT 500`, with an index on `score` | SQLite sorts each run of equal scores, and an empty run ends the query. Every pass ended at its first unknown row. | 2,329 | 7 |
| The same | Each pass found one page, which reset the count of serial misses, so read-ahead never started. | | |
| `ADD COLUMN ... CHECK`, `quick_check` | The check ends after 100 errors, and a missing page is one. | 184 | at most 3 |
| `rank() OVER (PARTITION BY ...)` | The same sort, inside a coroutine | 21 | at most 6 |

Thirteen more statement shapes and seeds 21 to 25 then found these:

| Statement | Cause | Before | After |
|---|---|---|---|
| A join after a scan's window | Each read of a prefetched page counted as progress, even a repeated one. | a pass of 5 s | no such pass |
| `REPLACE` with cascades; `FULL JOIN` | Much computation lies between misses. A statement that has read 2,048 pages now reads ahead from its fourth unpredicted miss. | 55; 41 | 22; 15 |
| `DISTINCT ... LIMIT 1` over one group | An unknown key ended the group with certainty. Read-ahead alone gave 30. | 41 | 12 |

A search with an unknown key now loads its root, and a large row takes its free pages before its leaf arrives. The three write shapes of `RunaheadShapeTest` have the bounds of release 0.1.0 again.

## FTS5 merges

A position list that spans leaves is read without the hook for missing leaves, so a merge was serial. Where the hook did apply, the pass took the inputs as finished and
fetched 8,000 pages to delete them. A merge that misses now reads as many leaves of each input as it may write, and then fails.
For a lone writer, the p99 of 150 updates fell from 1,774 to 320 ms, and the slowest from 1,957 to 835.

## On real nodes

Two VMs, with 4 cores for the node, 2 GB and profile `s3`; one run on each. The second column also has cheaper handshakes, cloned checkpoints, new hedges and preallocated memory, which account for most of the storm's gain.

| | `6e4964c` | `09e5fb9` | Target |
|---|---|---|---|
| Q1, % within 450 ms; ideal times give 92 to 94 | 82.7, 84.6 | 86.5, 88.5 | 97 |
| Q2, % within the bound | 86.2, 87.7 | 93.8, 92.3 | 100 |
| `DELETE` of 2,000 rows, ms | 1,713, 1,234 | 829, 919 | about 680 |
| 5,000 rows | 1,821, 1,593 | 1,086, 1,074 | 930 to 1,100 |
| 100,000 rows | 16,040, 12,584 | 6,065, 5,988 | 5,200 to 6,500 |
| FTS5 updates, of local SQLite's rate | 0.40, 0.51 | 0.66, 0.55 | 0.5 |
| 100 KB values, MB/s | 74, 82 | 92, 85 | 100 |
| `cold-storm`: rate, p99 ms, CPU ms per wake | 100/s: 662, 32 | 208/s: 644, 17 | 208/s |

## Left

- A scan of 207 MB fetched 228 to 278 MB, and 211 without hedges.
- One `DROP COLUMN` took 1,809 ms instead of about 480. We did not find out why.
- Scattered writes of 2,000 rows wait for new connections and for the upload.
- Large values are limited by the flush, which takes 0.5 to 0.9 s for half of the tail: about 45% compression, 25% reading and 30% the last PUT. Against 99 MB/s in the same period,
  a tail of 256 MiB gave 103, segments of 2 MiB 98, and no isolation 107. On the shared machine, repeating 1 MiB in each segment cut the commit's wait from 113 to 85 ms for 30% more PUT bytes, and gained no throughput. We changed none.
