# One memory budget for requests, log tails and transfers

Figures are from the scripts in `tests/regressions/memory`, on nodes of 512 MiB, on a 32-core machine that other builds kept busy. "Before" is f8d5241.
[Limits](../docs/limits.md#log-tails-and-transfers) has the resulting table.

## The problem

Five mechanisms limited tails and transfers: two classes of limiter, a budget of early flushes, the takeovers' semaphores, and a budget of log chunks.
Each fix caused the next bug (known-04, stress-30, stress-31, core-40, core-72, core-80, core-90 to core-92, core-110 to core-112, core-114). There were three causes:

- A log tail grew without asking for memory.
- Freeing a tail needs memory.
- A PUT that the store refuses kept its buffers for 120 s. So every limiter had to guess whether a stall meant one database or the whole bucket.

## The design

`MemoryBudget` is the root, and refuses whatever would take the sum of all reservations above the limit. Each kind of holder has a `MemoryPool` with one rule:
a share of the limit, a threshold of usage within the share, and a lower one beyond it. `TransferLimits` is the table of those numbers.

- **A tail is reserved before its commit, replica update or takeover.** Tails stop at three quarters of the limit, and no transfer reserves more than a quarter, so a flush always fits eventually.
- **A commit without memory starts the flush of its own database**, also during a release, and then needs no threshold, because its tail is empty. The reservation follows the current base.
  If it lasted as long as the records, the waiting writer's own snapshot would keep it. For the same reason, tails ignore the reservations of requests.
- **A PUT that keeps failing returns its buffers**, but only if a waiter or the node needs them, and only after an attempt has failed. Its database then retries in another pool,
  where the fewest failures go first and displace a stalled holder at once. So no mechanism has to tell an outage from a refused database.
- **A takeover reserves its buffers, loads the records, and then asks for the tail.** Without memory it flushes. If that fails, it keeps the tail anyway, unless the node is above 95% and could answer no query.
  The log has only compressed sizes, so records that turn out larger than their reservation, and do not fit, are dropped and read again.

## Results

| Script | Before | After | The change that it needs |
|---|---|---|---|
| core-80: 10 databases refused | 437 MiB and 429 for over 45 s | 180 to 275 MiB; writes succeed within 20 s | A failing PUT returns its buffers |
| core-110: cheap tails at 80% | 91 of 620 writes refused | 0 in 11 runs; ends at 442 to 456 MiB | Cheap tails are flushed above 78% |
| core-111: 70 takeovers at 88% | Peak 518 MiB, 54 done in 20 s, 3,449 refusals | Peak 480 to 482 MiB; 65 done in 20 s, and 70 in 16 s; 32 to 187 refusals | Tails and log chunks are reserved |
| core-112: 3 databases refused | 486 MiB, 1,171 writes refused | 246 to 359 MiB, none refused | No budget of early flushes |
| core-114: 300 replicas after a pause | Peak 833 MiB | 407 MiB | Reads from the store are reserved |
| core-40: outage at 256 MiB | 184 MiB | 172 to 179 MiB | |
| core-73: 170 takeovers at 1 GiB | Peak 857 MiB | 750 to 859 MiB | |

The last column is by reading. The changes were not measured one at a time.

A read, a wake of a sleeping database and a commit to a tail below 256 KiB touch no pool. A larger tail takes the pool's lock once per 16 KiB. Each PUT of a flush or compaction has one more fiber.

## Options that were rejected

- *Fixed partitions of the limit.* Requests may use 85% today, and a read may need 65%. Partitions would refuse both on a node without tails.
- *A short retry timeout for every upload.* It needs no monitor, but a large flush would lose its work to a short outage on a node with free memory, and a store that is slower than the first attempt's timeout would never be written.
- *One queue for first attempts and retries.* An earlier implementation had it, and refused databases delayed healthy ones. Strict priority within one queue would instead starve a database that has failed once.
- *Failing a takeover whose tail does not fit.* That implementation did so too. A bucket that refuses only large PUTs, or one damaged layer, then keeps the database down.
- *Waiting for the tail's memory without a flush.* Only the database's own flush may be able to free it.
- *A share of the flushes per bucket.* A database leaves the pool of first attempts after about a second, so a bucket's outage costs the others that much per database, once, and only above 90%. Takeovers keep their two pools, because they also wait for GETs.

## Limits

- The index of a tail's changes is only part of the resident set. So were tails below 256 KiB and flushed records that an old snapshot keeps, until [a later fix](bugs/known-04-unreserved-tails-and-bodies.md).
- A transfer's reservation is an estimate, and is capped at a quarter of the limit.
- A flush that stalls in a GET keeps its buffers until that GET times out.
- Takeovers under pressure are slower, because fewer log chunks stay in memory and those above 90% must flush, one at a time on a small node.
  The 24 takeovers of core-90, at 83%, took 6.2 s instead of 3.8 s in two concurrent runs, and 6.6 to 6.8 s in three others. A larger share of `local_takeovers` should recover that, and was not tried.
- Above 78%, a node writes more and smaller layers: about 200 for the 620 writes of core-110.

## Tests

`MemoryPools.*` and `TransferLimitsTest.*`. Every simulation fails if a process's reservations have exceeded its limit, and `simulate` varies the limit, the resident size and the smallest reserved tail.

| Changed test | Change |
|---|---|
| `TailMemory.PressureStartsFewFlushesWhileTheyStall` | It required that only two databases ever start while their PUTs stall, which is core-112. It now requires two at first, the buffers of at most three at any time, and a turn for every database. |
| Three `TransferLimitsTest` cases on stalled small transfers | They tested the deleted guesses. `MemoryPools.FailingUploadsDelayNoFlushOfAnotherDatabase` requires no delay at any usage, and the test above bounds an outage at the same three shares. |
| The scripts of core-110 to core-112 | They no longer pass if their setup fails or takes 300 s. That of core-111 also requires every takeover to finish. |

A test of `MemoryPools` fails without each of these: the commit's own flush, the takeover's fallback, the pool of retries, and the displacement of a holder with more failures.
The first three were removed in one build. The test of the last passed without it at first, and now repeats its fault five times.
