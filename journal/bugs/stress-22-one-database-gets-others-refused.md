# Cold joins of one database made a small node refuse the others (stress-22)

- **Found by:** the independent check of the fix of known-04.
- **Symptom:** Beside 60 clients that join scattered rows of a 240 MB database, a node with 256 MiB answered 429 to between 65 and 1,620 of about 4,500 warm reads of another database.
- **Wrong guess:** Runahead's clones. In `smaps`, guest memories shrank to 11 MiB while the heap grew to 181 MiB, beside over 2,000 stacks.
- **Cause:** Three kinds of memory were outside the cache's limit.
  - A fetch that a reader started out of order stayed in its queue, with its blocks, until it reached the front.
  - One database could have 4,096 running and 32,768 queued prefetches at any memory use, even of queries that had already failed.
  - Each waiting program kept up to 2 MiB of page images between its passes.
- **Fix:** A fetch leaves the queue when it starts. Above 78% resident, a database has 1/32 of its limits on prefetches. Above 70%, a pass releases its images.

  | Changes | Runs | Refused reads | Peak MiB (refusals start at 232) |
  |---|---|---|---|
  | None | 1 | 1,620 | 256 |
  | The first | 1 | 361 | 237 |
  | The first two | 2 | 0 | 217 to 223 |
  | All | 5 | 0 | 211 to 216 |

  One run each with 16 and 300 clients, and with 100 clients and 512 MiB, had no refusal either.
- **Not chosen:** Charging prefetches to the database. Its optional work would then get its own queries refused.
- **Cost:** Above 78%, a database prefetches 1.5 MiB or 128 requests at a time. In one run each on a busy machine, 4 clients finished 25 joins instead of 31, and 16 clients 3 instead of none.
  With 60 clients no join finishes, before and after the fix.
- **Tests:** `open/stress-22`, `FetchQueueTest.ReleasesAFetchThatAReaderStartsOutOfOrder` and `FetchQueueTest.MemoryPressureLimitsRunningAndQueuedPrefetches`.
- **Reopened.** 2 or 3 of about 4,780 reads get 429 when resident memory peaks at 231 MiB. The
  script failed 2 of 7 runs on 0.5.0 and 0 of 4 on 0.4.0, whose peaks were 226 to 230 MiB, so a
  regression is not excluded. No fix was tried, and the script is unchanged.
