# Small tails, flushed commits and small bodies got other databases refused (known-04)

- **Found by:** the list of limits in [memory-budget.md](../memory-budget.md). Two of the three were then shown on a node of 256 MiB.

| Memory | Before | Fix | After |
|---|---|---|---|
| Flushed commits that an open transaction's snapshot keeps | With one read transaction in each database, the 23rd could not be written, and another database got 429 at 219 MiB. | Above 78%, the controller sums those records over the idle sessions of primaries and replicas. Beyond 1/16 of the limit, it ends the oldest transactions of the largest holders. | 60 databases without a refusal, at 173 MiB |
| Bodies below 256 KiB, the exempt MiB of a request | 2,000 unfinished uploads to one database held the node at 236 MiB, and another could not wake. | From 16 KiB on they are charged to their database, so the ledger refuses that one. | 186 MiB, and the wake succeeds |
| Log tails below 256 KiB | Shown only in simulated time: busy databases are not put to sleep, and nothing bounded their tails. | From 16 KiB on they have a pool of their own, with 1/16 of the limit. Beyond that and 78%, a commit waits for its own flush. | Within the share |

- **Failed attempt:** Reserving the small bodies in the budget. Their future copies stayed reserved while the clients stalled, so the node counted 266 MiB with 164 resident, and refused the other database as before.
- **Not chosen:** Keeping a tail's reservation as long as its records. A writer holds such a snapshot while it waits for the flush that makes room for it.
  One pool for all tails: a few large ones would fill the share, and every small tenant would flush each 16 KiB.
- **Cost:** Under pressure, an idle transaction that keeps flushed commits can get `STREAM_EXPIRED`. A small tail or body takes a shared lock once per 16 KiB.
- **Limits:** The first MiB of a *statement* is still not reserved. Its connection is charged that MiB, and [its growth is checked by that charge](stress-22-one-database-gets-others-refused.md#the-intermittent-remainder).
  A reservation would count it twice, like the failed attempt. A running statement or export keeps its flushed commits until it ends.
- **Tests:** `MemoryPools.SmallTailsOfBusyDatabasesStayWithinTheirShareUnderPressure`, `MemoryPools.PressureEndsOnlyTheTransactionsThatKeepTheMostFlushedRecords`,
  `memory/read-transactions-release-flushed-commits.slow.js` and `memory/unfinished-bodies-spare-other-tenants.js`. `MemoryPools.TailIsReservedFromItsCommitUntilItsFlush` now expects a reservation for 100 KiB.
