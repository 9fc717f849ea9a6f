# Comparison of the tests and the manual with 0.3.0

## Problem

Release 0.4.0 moved every regression script, turned the SQL scripts into tables, dropped the nodes before 0.3.0, and split the manual. None of that may lose a check or a fact.
A tester who made none of those changes compared f749712 with 77d28cda.

**One paragraph of the manual was lost, and is restored. No check is lost, apart from those of the removed code.**

## Tests

Scripts paired each old test with its successor, by its name or along Git's renames. Every difference of a pair was then read. Comments and imports were ignored.

| Subject | At f749712 | Equal | Changed | Without a direct successor |
|---|---|---|---|---|
| Files in `tests/regressions` | 537 | 359 | 108 | 70 |
| C++ tests | 851 | 778 | 66 | 7 |
| Names of other JavaScript tests | 79 | 79 | | 0 |

No model of `specs/` changed, and every planted bug and fuzz target remains. In `tests/e2e`, `tests/history`, `.ci` and the `Makefile`, each removed line was read. Those of the store fixtures moved to `support/store_fixture.js`.

| Without a direct successor | Where the check is now |
|---|---|
| 54 SQL scripts, 4 scripts of open SQL bugs, and their helper | The tables have each bug id and each of the 461 SQL texts, with interpolated values compared as wildcards. They check every result with its type. The 54 old scripts also pass on the new build, so the expected values agree. |
| 5 scripts of open Knex, `drizzle-kit` and compat client bugs | `drivers/`, with exact outcomes. The Knex scripts now test `@wakedb/knex`, and the stock client only with `STOCK_KNEX=1`. |
| 3 scripts of 0.2.0's data | `upgrade/`, from fixtures and with the same verdict |
| 2 scripts of `client-77` | `shell_script.test.js` counts the pages of the same migration, where the scripts timed it. |
| `open/ops-70`, and 4 C++ tests | Gone with the writers and conditions of levels 1 and 2, as [listed](old-releases.md) |
| `RequestThatIsRefusedForMemoryKeepsItsBaton` | The same name with `WithoutAUrl` |
| 2 tests of hedges and of the congestion window | Renamed with their mechanisms. Earlier checks read them. |

The 218 quick scripts of f749712 also ran unchanged on the new build, and 207 passed. Each of the other 11 meets a documented change, and its successor differs only in that:
4 lack `public_url`, 4 set a level below 3, and 3 expect a first write in the log, which is now in the manifest.

These changed tests are weaker in some respect. Earlier checks had found and accepted the last three.

| Test | Difference |
|---|---|
| `upgrade/` scripts that mixed with 0.1.0 or 0.2.0 | They mix with 0.3.0, and cannot show their original bugs, which needed level 1 or 2. |
| `Collection.ScanRateIsFixedAndSleepingDatabasesGetNoWrite` | It bounds the same rate over 400 s instead of 100. |
| `TailMemory.PressureStartsFewFlushesWhileTheyStall` | It trusts the node's count of bytes. |
| `inherited-delta-tails-fit-limit` | It retries for 180 s instead of 20, but every takeover must now succeed. |

## The manual and the journal

The README, the changelog, `docs/` and the clients' and models' READMEs had 5,923 sentences and table cells. 5,432 are still in the manual word for word, and 55 in the journal.
The other 436 were read beside their nearest new sentence. They are reworded, describe a fixed bug or a replaced mechanism, or are figures of old releases.

| Find | Outcome |
|---|---|
| 95e739e5 overwrote three lines of "Drivers under faults" in `docs/testing.md` with a copy of another section's. | Restored |
| The entry on the [disk cache](disk-cache.md) lost some figures of the ring, and its handling of a full disk. | Left: the ring is gone, and its main figures remain. |

Every journal file of f749712 still exists, and all 1,026 relative links and anchors of the manual and the journal resolve.

**Only sampled:** seven of the figures that left `docs/performance.md`, which are all in the journal. The edits of bug files were counted, not read.
The slow scripts of f749712 were compared but not run, and the support code of C++ tests was not compared. `make run` and `make test` on a fresh clone were not part of this comparison.

## Three changes that had no second reader

| Change | Judgement |
|---|---|
| `AllowedRegions.BindsForksAndUndeletedDatabases` (77d28cda) | As strict. The same requests must fail with the same code, and the message must have the relative's exact id. It does not assert that the name is absent, but the name has no other place in that message. |
| The end of a record's hedges (67241281) | Right. The loop's condition is now the precondition of `StartSlot()`. Only the batch loop empties the queue or fills the window, so its other call also meets it. A hedge that is skipped loses nothing: the record's own slot is retried until its outcome is known. |
| `ComputeChunkPrice` | Right, and it affects only the cost. The price is 1 to 127 misses, with no overflow or division by zero. 4 MiB at $0.02 per GB equal 128 misses of about 13 KB. Its test covers the formula, but not its two callers with a remote store. |
