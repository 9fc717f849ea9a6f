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
- **Tests:** `overload/one-database-spares-others.slow.js`, `FetchQueueTest.ReleasesAFetchThatAReaderStartsOutOfOrder` and `FetchQueueTest.MemoryPressureLimitsRunningAndQueuedPrefetches`.

## The intermittent remainder

- **Symptom:** 2 or 3 of about 4,780 reads got 429 at a peak of 231 MiB, in 2 of 7 runs on 0.5.0 and 0 of 4 on 0.4.0, whose peaks were 226 to 230 MiB.
- **Reproduction:** On two busy cores the script peaked at 206 to 213 MiB, and so did 20 or 300 clients and a faster store. It took a variant: 22 other databases hold 1.2 MB of temporary rows each, and the store pauses for 300 of every 600 ms.
- **Cause:** One threshold, 232 MiB, both stopped running programs and refused new queries of any database. The ledger only kept a large holder from *starting* programs.
  Those that had started at low usage then filled the heap with uncharged fetches and cache entries (59 to 112 MiB within 3 s), up to exactly the point at which everyone is refused.
  The rule is the same in 0.4.0, so whether a run failed depended on a few MiB. No commit was identified as a regression, and none was searched for.
- **Wrong guess:** A burst of 4,096 fetches whenever usage dips below 78%. The process never had more than about 700 stacks.
- **Fix:** `MemoryBudget::CheckGrowth()`. A program above 128 KiB or two misses needs further headroom of four times what its database holds beyond a small holder's amount, at most a tenth of the threshold. That also applies in transactions.

  | Variant's runs | Peak MiB | Refused reads |
  |---|---|---|
  | Before, with 12, 22 and 30 other databases | 232, 235, 226 | 0, 13, 0 |
  | Headroom of once the holding | 230, 211, 222, and 218 in transactions | 0 |
  | Four times | 219, 212, 216 | 0 |

  The factor 1 failed to keep a margin: each refused program lowered the holding, and so raised the threshold of the others. The unchanged script then passed 12 of 12 runs, two at a time on two busy cores, with peaks of 205 to 211 MiB. It had passed there before too, so the variant is the better evidence.
- **Cost:** A large holder's running statements get 429 from 85% (209 MiB of 256) instead of 95% (232 MiB). Only within that range does a check take the ledger's lock.
- **Limits:** Many databases that each hold little can still reach the common threshold together.
- **Tests:** `MemoryLimit.ProgramsOfALargeHolderStopGrowingBeforeOtherDatabasesAreRefused`, and the unchanged script.
