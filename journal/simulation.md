# The cluster simulation

## Problem

The database layer had only directed tests with one fault each. Its failures need several events at
once: a timeout, a late write and a region move. `docs/testing.md` describes what was built.

## Design

- **One list per database.** Each commit appends one id, so LSN n is a list of n ids, and every
  promise is a comparison at the instant of a response. No search for a linearization is needed.
- **A membership decorator that reports false suspicions.** Safety must not depend on the failure
  detector, so a fault makes one node place every database on itself and take over live owners.
- **Faults at store accesses.** Half of the faults wait for a request or reply of their node.
- **Open-loop clients.** A paused node cannot absorb the load.
- **Clock rates from 1.0 to 1.1**, never below true time, so staleness is checked without a tolerance.

Cost: with 12 s of load a seed took about 0.17 CPU-seconds, and with 8 s about 0.12, both on a
machine with two to three runnable threads per core. The profile is flat: page faults take 9%, and no
function takes more than about 5%. mimalloc and a fast path for clocks without drift were not
measured by themselves.

## Bugs

Seed numbers apply to the code of that moment. The tests are in `tests/database`.

| Found by | Bug | Fix | Test |
|---|---|---|---|
| 21 of the first 71 seeds | **Wrong answer.** A read after a bulk commit in the same program saw the old state under the new token, because the head stays before a bulk commit until it is confirmed. | The program waits for that confirmation. | `ProgramReadsItsOwnBulkCommit` |
| Seed 7,774 | **Stale read.** A replica that closed while a read waited on it discarded further updates, but accepted the probe reply behind them. | A closed replica is never marked fresh. | `ReadThatWaitsOnAClosedReplicaIsNotAnsweredStale` |
| Seed 212 | **Permanent outage.** A claim landed after its timeout, and the database then moved. The claimant redirected to the new region, which saw a live owner and redirected back. | A node always replaces its own claim, and then releases it. | `ClaimThatLandedLateDoesNotBlockAMove` |
| Seed 5,843 | A requested flush landed as its stream stopped. Background flushes then succeeded without releasing a record, in a busy loop until the next maintenance round. | A flush fails once its epoch or stream has ended. | `FlushThatLandsAsItsStreamStopsIsNotRepeated` |
| Seed 448 | A bulk commit that waited behind a release failed with an internal error. | It checks ownership first. | `BulkCommitBehindAReleaseIsRefusedAsRetryable` |
| Seed 107 | A fork refused the token of a replica that was ahead of its owner (F4). | A requested flush waits for the appended commits. | `ReplicaAheadOfItsOwnerServesNoLinearizableRead` |
| Seed 329 | A fork whose reply was lost, and which was then deleted, reported LSN 0 from the tombstone. | It reports what it wrote. | `ForkWithALostReplyReportsItsForkPoint` |
| Review | A missing manifest gave a 404. Garbage collection took it for an unfinished creation, and **would have deleted the layers**. | See below. | `DamageTest.Manifest` |
| Review | A missing catalog entry gave a 404 in other regions, where the name could be created again. | See below. | `DamageTest.CatalogEntry` |
| Review | A flush compared only the epoch (C2), not the database id or the stream. | It compares all three. | `FlushLeavesTheManifestOfAnotherDatabaseUnchanged` |
| An existing test, with new timing | Two creators in different buckets could cancel each other. | A cancelled creator cancels nobody. | `ConcurrentCreatorsOfOneNameHaveOneWinner` |
| Known | A dead node's damaged heartbeat blocked the takeover for an hour. | It counts like a missing one. | `HeartbeatOfADeadOwnerDoesNotDelayTheTakeover` |
| Known | A database that cannot flush blocked the trim of its whole stream. | See below. | `DatabaseThatCannotFlushDoesNotBlockTheTrimOfItsNeighbor` |
| New test | A hot database delayed the other replicas of its connection. | See below. | `DatabaseThatOutrunsTheLinkFallsBehindAlone` |

### Missing manifests and catalog entries

A name's first object is now a tombstone, so a catalog entry or database record without a manifest is
damage. For a name without a catalog entry, the other buckets are searched in parallel for at most
1 s. A wake pays nothing. A name's first creation pays one PUT and one lookup more, and a 404 for a
name that never existed pays one GET per other bucket. Marking the catalog entry after the creation
would also cost one PUT, but a crash before the mark leaves the database unprotected.

### A database that cannot flush

Its records must stay in the log, so the stream has to end instead. Closing it at once would give
the neighbors' commits in flight an unknown outcome. The node therefore opens a second stream,
releases its primaries, and closes the first. The damaged database then fails its takeover with the
object's name, so this happens once. The cost: an outage of a distant home bucket for over two flush
intervals triggers it too, on a busy stream.

### The send window

On a link of 512 KiB/s, with a hot database at three times that rate, 4 reads of a quiet database
with a 750 ms bound waited or were forwarded, for up to 651 ms. The first guess was the initial window
of 2 MiB: starting at 128 KiB and doubling left 1 such read (457 ms). Limiting each update to the free
window changed nothing in this test. A trace showed the cause: the hot subscription's minimum round
trip was 425 ms on a link of 100 ms, because it had never measured the link without its own queue. With
a minimum per connection and a first update without records, no read waits.

## Errors in the simulation itself

- Seed 420: an acknowledgement and a concurrent read had the same timestamp after a pause. Clients
  now wait 1 ns before each request, and only strictly earlier acknowledgements count.
- Seed 21: with a cache smaller than one block, each read took 27 s, and a session kept starting new
  ones until the completion timeout. Sessions now stop at the end of the schedule.

## Can it fail?

Each rule was removed by itself, and seeds ran from 1 until the first violation.

T2 and T3 survived the first run, so the second added slow log requests that race a takeover. A dash
means not caught: in 300 seeds in the first run, and in 400 in the second. A blank cell was not run.

| Removed | First run | Second run |
|---|---|---|
| A2: a seal does not confirm a slot | 13 | 14 |
| A3: acknowledge after confirmation | 2 | 1 |
| A4: hold reads of unconfirmed state | 3 | 5 |
| A5: an unknown outcome is not a refusal | 3 | 5 |
| The router never retries an unknown outcome | | 3 |
| C1: a failed claim owns nothing | 4 | 3 |
| C2: a flush checks its epoch and stream | 219 | 272 |
| C3: wait for confirmation | 27 | 55 |
| C3: stop vouching | 48 | - |
| T1: store the seals | 8 | 1 |
| T2: seal the whole window | - | 168 |
| T3: read the mark again | - | 304 |
| T4: wait for the lease | 70 | 204 |
| T4: the clock-rate margin | - | - |
| T5: serve nothing before the claim | 20 | 6 |
| G1: trim only flushed records | 14 | 22 |
| F1: the lease expires | 154 | 29 |
| F2: a joined GET proves nothing | 141 | 154 |
| F2: a manifest with an owner proves nothing | 13 | 49 |
| F3: reply only with a lease | 154 | - |
| F3: fresh as of the probe, not the reply | 124 | 111 |
| F3: no freshness before the first update | | - |
| F4: same epoch and owner | | - |
| F4: the snapshot LSN was reached | | - |
| F4: check the trim mark | | - |
| F4: sweep a window past the first empty slot | | - |
| F5: a replica checks the token | | 2 |
| A session adds its token | | 2 |

22 of the 28 removals were caught in at least one run. The other six have not had a longer search, so
the simulation is not yet evidence for F4 or for the margin. Directed tests in `tests/database` fail
without either C3 clause, F3's lease, or F4's epoch or trim check. `SweepProvesNothingBehindTheSnapshot`
still passes without F4's snapshot check, for a reason that is not known. In [the review](specification-review.md) it failed without it.

## Idle databases

With the fix of `core-501` reverted, no seed failed. The bug needs a retained claim that no query consumes, a takeover and a commit on another node, and then a flush request to the first node before it has read its seal.

| Attempt, in seeds 4, 12, 20 and so on | Failed seeds of 200 |
|---|---|
| Eight more databases with one request per second. A fault drops only a node's log requests, lets another take it over, and then places the databases back. | 0: a takeover took most of its phase, and most claims were consumed before it |
| Twelve databases with a write every 3 s, each followed by an export or fork through the other node. Both nodes place every database on themselves for the whole fault. | 24, as stale reads |

`simulation.detects_outdated_claim_answers_flush` keeps that bug planted. With the fix, 375 such seeds and 525 others passed.

## Coverage

300 seeds executed 2,394 of the 2,525 lines that gcov counts in the `.cc` files of `src/database` and
`src/log`. Most of the others handle damage or invalid input. The workload does not create empty
databases, list databases or restore to a timestamp. The timeouts of takeovers and layer uploads were
not reached either, so seeds with 70 s faults and a 5 s statement timeout were added; coverage was not
measured again.

## Runs

About 14,950 seeds on one build found the stale read and the busy loop above. 6,000 seeds with the
later faults found nothing. Of 2,000 seeds after all fixes (34 s with 8 jobs), seed 50,125 failed: after
the faults, a write kept timing out while it read a layer. [The review](specification-review.md) found and fixed the cause.
