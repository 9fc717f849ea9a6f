# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read every removed or changed line of the tests and specifications, and compared each regression script
with the one that first showed its bug, where that was kept. It ran only the scripts for which a row says so.

| Test | Change | Result |
|---|---|---|
| `Membership.KilledOnlyNodeOfRegionIsAbandonedAfterTimeout`, `Membership.ReachableNodeThatCannotWriteIsAbandoned` | Each ran 10 seeds with store stalls. Now 100 seeds without stalls have the same bound, and 100 with stalls have twice the bound. | **Looser under stalls.** The doubling after a late heartbeat of the observer is a rule of 0.2.0 ([membership](membership.md)), so the old bound held only for seeds without such a stall. |
| `ops-30` | 3 million rows. Its finder later raised that to 6 million. | A smaller workload. Without the fix it took 169 s or more, and the limit is 90 s. |
| `ops-21` | Its setup no longer runs under the timeout of 1 s. | As strict. It passes if one of its five writes does; `StaleIndexesTest.TheRebuildOutlastsTheStatementTimeout` is exact. |
| `Usage.CrashOfAReadOnlyPrimaryLosesAtMostFiveMinutes` | No status before the crash. | As strict. A status now stores the totals, so it would make the test trivial. The exact count moved to `Usage.TotalsThatAStatusHasShownSurviveACrash`. |
| `ResourceLedger.TemporaryFilesOfOneDatabaseLeaveSpaceForOthers` | It writes 1 MiB instead of one byte at that offset. | As strict: the same charges and assertions. |
| `history.detects_no_lease_check`, `TakeoverRaceTest` | The planted bug removes both clocks' checks, and the writer's wall clock drifts too. | As strict. Otherwise the wall clock would hide the fault. |
| `Revocation.MixedClusterStoresOnlyTheOldFormatAndStillEndsTokens`, `DatabaseAccess`, `FreshnessHintsTest`, `DropTableGuardTest`, `AbortedTransactionTest` | They asserted the behavior of a bug. | Stricter. |
| `ops-01`, `ops-03`, `ops-13`, `core-15` | More conditions for a pass. | Stricter. |
| The history tests | The client's timeout rose from 45 s to 120 s. | Stricter. A timeout was an allowed unknown outcome, and is now a violation, as is a SQL request of over 45 s. |
| `sql-23`, `sql-30` | 90 attempts instead of 15, and 45 instead of 4. The replica itself must answer `sql-30`. | **Looser in time.** Both bugs never end. In a run without its fix, all 90 attempts of `sql-23` failed. |
| `ops-27` | One move and 60 s, instead of four moves in 6 s. | Fewer requests, more time. The bug's delay is an hour. |
| `sql-18`, `sql-19`, `sql-26` | The timeout applies after the setup; 413, 429 and 503 are accepted; `STREAM_EXPIRED` is accepted. | The same verdicts on wrong answers. `sql-19` and `sql-26` failed in runs without their fixes. |
| The slow query test of `tests/cli/usage.test.js` | It deletes the location hint, and turns hedging off. | As strict: the same assertions. |
| `allocatePort` | Another range, and a reservation. | No fault, timing or assertion changed. |
| `sql-17-text-index-survives-upgrade`, `StaleIndexesTest.WithoutAnImportOnlyNumbersAndLikeCanDiffer` | Exactly one commit after the upgrade instead of none, and five more cases are stale. | **A weaker contract.** The inference that spared those indexes gave wrong answers (`sql-36`). |
| `StaleIndexesTest.TheRebuildReachesTheSizeLimit` | `DELETE` succeeds, and `INSERT` is refused. | As strict. |
| `sql-24` (open) | `BEGIN` is a separate request. | The same assertion. It failed in a run. |
| `Relocation.PurgeBeforeTheCatalogUpdateDoesNotUnfreezeTheSource` | It crashes after the tombstone is stored, and asserts that. | As strict. Both forms caught the same planted bug, and only with an owner. |
| `client-38` | It uses the Knex client of the manual. | **Narrower.** `@libsql/knex-libsql` still fails. |
| `client-44` (open) | `exec()` instead of `prepare().run()`. | The same verdict, on one of the two paths. |
| `sql-42` | It counts rounds and passes instead of time. | Another criterion. The timed script passed in 3 of 3 runs. |
| `client-40`, `ops-32`, `driver-01`, `driver-02` | More conditions. | Stricter, or as strict. |
| `sql-43` | It accepts the documented error inside the transaction. | **Looser.** It still requires the right rows afterwards. |
| `sql-63` | Any one read may be slow, instead of the first. | **Looser in time.** The first script still fails: its second read waits for `request_timeout`. |
| `Collection.ForkThatReplacedItsInheritedLayersReleasesItsPin` | It waits for the layers for 600 s instead of 300 s. | **Looser in time.** Of 60 seeds, 6 need over 300 s, and none over 438 s. |
| `stress-23` | It uses the smallest store queue that a node now accepts, instead of 32. | **Narrower.** The setting is refused, and a purge that is shed still restarts. |
| `ops-52` | It follows the new runbook. | It excludes the state of `ops-80`, which has its own script. |
| `core-30` | Every node must be ready, and the read through the owner's regional peer may fail. | It was narrower until the fix of `core-41`, and requires that read again. |
| `sql-105`, `ops-51` | They require the refusal of `ADD COLUMN`. | As strict. |
| `ops-93` | It waits up to 15 s for the hint, instead of sleeping 2 s. | **Looser in time.** |
| `ops-121` | Its duplicated PUT is now a placeholder. | **Narrower.** Only the unit test would catch the undone fix of `ops-91`. |
| `Restore.VerificationSucceedsIfUnreadHistoryExpires` | The collector starts 5 s later. | As strict. It failed in 20 of 20 runs without its fix. |
| `client-111`, `client-112`, `client-113`, one case of `FreshnessHintsTest` | Checks that passed without the fix were replaced. The last became `snapshot_age_test.cc`. | Stricter, or as strict. |
| `core-40` | Its setup retries a 429, before the fault. | The same verdict. |
| `core-90`, `core-92`, two `TailMemory` tests | They count inherited tails and uploaded bytes instead of refusals, and use the new threshold. | **Looser.** They still fail without the fix, and the original scripts pass. `core-110` shows the refusals that remain. |
| `history.detects_no_seal` | The checker also reports two concurrent acknowledgements at one position. | **Less specific.** The build that acknowledges early triggered the new rule in 3 of 3 runs, and the old one in 1. No correct history can fail it. |
| Counts of pins, and `F1IdleStreamKeepsItsLeaseWithoutPuts` | They include a pin's copy and a stream's marker. | As strict. |
| `Ownership.ClaimWithUnknownOutcomeIsNotConfirmedByItsEpoch` | Its two writes wait for the same relocation, and it required one order. It now requires distinct rowids, and both rows through both nodes. | Not yet checked by another. It failed when a change shifted the random numbers. |

## Limits of the check for hangs

- A slow `/healthz` of any node excuses the requests to all nodes, so a busy machine makes the check more lenient, and only the 120 s remain.
- Statements of interactive transactions, drivers and administration requests have only the 120 s.
- A read may wait 60 s for the store, which exceeds the 45 s. No fault of `tests/history` cuts a running node off for that long.
