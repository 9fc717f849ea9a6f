# Review of the performance changes after 0.1.0

## Problem and method

About 60 commits in two hours changed the log, SQLite's page cache, the allocator, the event loop, wake packs and the store scheduler.
A model that wrote none of them read their changes to `src` with the surrounding code, and the changes to existing tests.
It looked for lost writes, wrong or stale answers, leaks between tenants, memory errors, hangs and unbounded queues. A suspicion counted once a test failed.

## Faults found

| Fault | Evidence | Fix |
|---|---|---|
| A3, also in 0.1.0: the publisher read the history's visible LSN, which rises before the readers' snapshot is replaced. A replica could return a commit to a linearizable read, and the owner then miss it. | `ReplicatedRecordsAreVisibleToReaders` failed in 3 of 3 runs. The simulation has one thread per node and cannot see it. | Records are limited to the readers' snapshot. |
| With log slots on all workers, each slot waited for its predecessor's worker to compress the repeated records. One long SQL operation on any worker stopped every commit of the node. | `ConfirmsRecordsWhileAnotherWorkerIsBlocked` confirmed 3 to 6 of 1,000 records. | Letting any slot compress them left a stall after one window, so slots returned to one worker. |
| Each thread pooled up to 4,096 fiber stacks. Before Linux 6.13 each takes two mappings. | With `MADV_GUARD_INSTALL` disabled, one burst of 2,100 fibers on each of 16 workers in turn aborted the process. | One limit for all threads. |
| Under ThreadSanitizer one new simulation ran out of memory, and four more had not finished after about 2 minutes. | | Excluded there, like the other large simulations with one thread. |

## The stale read of a 0.1.0 replica was an error in the model

With repeated records (A6), `store_follower.pml` had a counterexample to F4. The code gained a condition, and an upgrade needed
`max_repeated_bytes = 0`, because 0.1.0 lacks that condition. A default that is unsafe during an upgrade was not acceptable.
A new segment version would stop 0.1.0 from taking over. Announcing versions in heartbeats would miss the replicas at risk, which are cut off.

Neither was needed. In the counterexample the slots hold LSNs {1}, {1, 2} and {2, 3}. The follower drops the third slot and *then* reads the second.
`StreamFollower` cannot: it moves its position to the trim mark whenever it drops slots. In general, a slot that holds record `r` holds every later
record up to its own, and every earlier slot that holds one of those holds `r`. So the index loses records only as a prefix, and a sweep that closes a gap reaches all that were seen behind it.

| Check | Result |
|---|---|
| The model with the code's order of drops and reads, and with its removal of all copies of a dropped record, without the extra condition | Passes exhaustively, 13.7 M states. Its five removals still fail. |
| The same with 4 slots, as an unfinished bitstate search | No error in 136 M states |
| `F4IndexDropsOnlyAPrefixOfTheRecordsThatItHasHeld`, with today's `AddSlot` and with that of 0.1.0 | 50,000 cases each pass |
| That test, reading below a dropped slot | Fails after 48 cases |

The condition is removed, so the simulation now runs the F4 logic of 0.1.0 against repeated records.

## Upgrade

- One bucket passed from 0.1.0 to main, back, and to main again, each time by SIGKILL with wake packs and a log tail of 12 concurrent writers.
  Rows, `integrity_check`, `verify` and restores to each earlier token were right. 0.1.0 logs `pack_ignored` for the new packs.
- The history checker ran on five nodes that chose 0.1.0 or main at random at each start, with every fault but `clock-jump`. It found no violation in
  325,755 operations with default settings, or in 173,459 with short settings and overlapping faults.

## SQLite's page cache

No fault. A new test compares three connections with plain SQLite across rollbacks, spills, VACUUM, flushes and bulk commits, and passed 400 seeds. Four mutations:

| Removed | Tests that failed |
|---|---|
| Dropping the pages of other commits | 3 |
| Dropping the pages of its own write transactions | 2 |
| Clearing the cache after more than 128 such pages | None. A larger case now fails. |
| Dropping pages above the common page count | None. Probably redundant, since a record lists every page that it adds. |

## Changed tests

No fault test or simulation check became weaker. Three log tests now set `max_repeated_bytes = 0` to keep their gap, and A6 has its own tests.
The ThreadSanitizer cluster test runs alone, with the same faults, limits and seed. Two changes did lose strictness:

- The full-text query may overfetch 32 GETs instead of 8 with SQLite 3.40. The cause is unknown.
- The refusal of new wakes on an overloaded link moved from the limiter to the resolver, and lost its test. `RefusesNewWakesAndFinishesAdmittedOnes` replaces it.

## Linearizable reads of a replica

`subscription.pml` now has them: 12.0 M states instead of 1.3 M. Each new removal has a counterexample: joining a probe that is in flight,
serving an LSN that only the store has shown, and queuing a commit before showing it. The last is the A3 fault above, which was noticed while preparing this model.

## Suspicions without a test

Both were later confirmed and fixed, in 420eb14 and 1f0315b.

- While a node passes its wakes to others, they skip wake admission. One that the assignee does not claim in time then wakes on the overloaded node, also above the memory threshold for wakes.
- A failed write at offset 0 of the disk cache sets its capacity to 0 until the node restarts.

## Second review: 7516270 to 0062943

These commits added pack format 3, the compressed block cache, searches of stored layer indexes, runahead's bytecode analysis and several admission limits.
A model that wrote none of them read their changes to `src` and to existing tests. It did not read `bench`. It found no lost write, wrong answer or memory error.
Data races were checked only by reading.

### Faults found

| Fault | Evidence | Fix |
|---|---|---|
| Runahead formatted all arguments into the text for `EXPLAIN`, once for each use and without yielding. | A cold query took 17 ms with a blob of 1 MiB, and 1.6 s with 100 uses of it. Without runahead it took under 1 ms. `DoesNotFormatLargeArguments` | Above 64 KiB the statement is explained without its arguments: 1 ms. |
| A query held its `max_waiting_queries` permit until it ended, so slow queries of one database caused 429s for others. | `DoesNotCountQueriesThatOutlastTheirWake`: 2 of 3 refused while no other query waited | The permit ends with the claim. |
| A query that arrived during a takeover's lease wait (T4) found a primary, and took no permit. | `CountsQueriesThatArriveDuringTheLeaseWaitOfATakeover`: 11 waited with a limit of 3 | It takes one. The effect on a failover at the peak is not measured. |

### Checks that found nothing

| Subject | Check | The check fails if |
|---|---|---|
| Packed pages | `PreservesEveryPageOfRandomFiles` on 10,000 files, with all page sizes and encodings, reserved bytes, free blocks, overflow and pointer maps. The codec stores the XOR of the page and its rendering, so it is exact for any bytes. | The decoder's size limit is too low |
| Page, outline and run decoders | 860,000 libFuzzer inputs under ASan and UBSan, with a temporary target that replaced zstd by a copy and also checked round trips. `fuzz storage`: 3,000 seeds. | |
| Seals that skip repeated slots | `TakeoverRaceTest` compared its takers only with each other and with the confirmed LSN, and all now skip slots. It now compares them with a read of every slot. It also passed 5,000 seeds with a random `max_repeated_bytes`. | One more slot is skipped |
| No pack prefetch in a burst | New test `PackPrefetch` | The limit is removed |
| Runahead's failed reads, which return `SQLITE_DONE` to SQLite | 16,668 random cold programs matched a connection without runahead. 11,898 of them ran with ASan, also inside SQLite 3.55. One further run was stopped in a quadratic join on the real connection. | |
| The cluster | 25,000 simulation seeds, 10,000 of them on 0062943. The history checker there, with short settings and overlapping faults: 236,659 operations. | |
| Upgrade from 0.1.0 | New test `upgrade.test.js`. The history checker with a random version at each node start, without `clock-jump`: 379,973 operations with default settings, and 429,520 with short ones and overlapping faults. The client-side steps in the changelog's table were not run. | |

### Changed tests

| Test | Assessment |
|---|---|
| `LongDeadNodeNeverEntersPlacementAndItsHeartbeatIsDeleted` | It still fails without the deletion. It did not check that the retained heartbeat allows a takeover and stays out of placement, and now does. |
| `OnlyAWorkerWithoutSpareCpuShedsWakes` | The workload changed and the assertions did not. It fails if the limit cannot fall, and if it is held at its minimum. |
| `RequestRateIsLinearAndEveryNodeLearnsOfFailure` | Stricter for membership's own GETs. Read-backs are now bounded by the number of hedged PUTs. |
| `OutlineAccuracyTest`, `TreePackPlanTest` | Their packs grew by up to half, like the default. Outlines that grow by less than that would now pass. |
| `RunaheadApplicationTest` | **Weaker.** cd1a87e and 14c2718 raised the limits of four statements. `SelectivePage` may send 96 extra GETs instead of 36, `Exists` 203 instead of 162, and two others take one more round. |
| `RunsNoPassWhenWarmAndFreesItsConnection` | It follows the longer life of the speculative connection: 600 programs instead of 20. |

### Open suspicions

- `max_waiting_queries` has no exception for a drain, so a rolling restart at the peak may return 429s. It does not count queries that wait on the old owner for a release.
- Admission now overlaps the manifest read, so `wakes_shed_total` and `memory_refusals_total` also count queries that are then forwarded.
- Runahead's memory, up to 16 MiB for each cold query and now including its sorts, is not reserved in the node's budget.
