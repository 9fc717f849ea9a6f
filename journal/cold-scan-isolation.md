# Cold scans of many databases stopped the admission of reads

## The problem

Beside 60 databases that scan cold data under a limit of 2 GiB (target F2), the other tenants' reads had a p99 of seconds and about a third of them were retried. Release 0.3.0 refused none.

```sh
WAKEDB_MEMORY_LIMIT=2GiB bench/run noisy-neighbor --threads 2 --noise cold --noisy-databases 60 --connections 60 --rounds 2
```

The first guesses were the [memory budget](memory-budget.md) and the buffers of the disk cache. Both were wrong. `wakedb_refusals_total` counted no refusal for `memory` and almost all for `query_cpu`,
0.3.0 has the same resident size, and a node without a disk cache was as slow.

## The cause

Commit `2157e222` stopped counting half of a program's wait for pages, up to 48 ms, [towards becoming long](wake-scheduling.md). It was meant for wakes, but applied to every program.
So a cold scan stayed in the class of reads for up to 56 ms of CPU time instead of 8, with its GETs at the priority of queries. That class admits nothing while four databases have ready work on its thread.
The scans also slowed each other, so each earned the whole allowance and took seconds to spend it. Five seconds into the noise, 39 programs had been isolated, and the node sent about 6,000 GETs per second
as `query` and 25 as `long_query`. Release 0.3.0 had isolated 60 within two seconds.

## Options

The node has 4 cores, on a machine that other builds kept busy. Each row is one run. Cells are the other tenants' p99 in ms.

| Build | Reads | Commits | Wakes | Their retries | Peak RSS in MiB |
|---|---|---|---|---|---|
| Release 0.3.0 | 39 | 190 | 286 | 0 | 1,522 |
| Before, `814737e3` | 6,342 | 1,405 | 6,409 | 17,193 | 1,496 |
| The same again | 5,067 | 1,363 | 5,151 | 16,655 | 1,491 |
| Before, without a disk cache | 5,536 | 3,683 | 5,016 | 18,371 | 1,497 |
| A queued fetch runs in its creator's class, instead of that of the fetch that starts it | 4,983 | 2,391 | 4,614 | 17,065 | 1,514 |
| No allowance. The machine was overloaded: commits had 2,936 ms without noise. | 138 | 1,418 | 468 | 331 | 1,464 |
| The allowance only for a program that starts in the class of wakes | 39 | 192 | 266 | 0 | 1,537 |
| **The allowance only within 2 s after the database was opened**, 3 rounds | 27 | 164 | 235 | 0 | 1,533 |
| Release 0.3.0, 3 rounds | 50 | 185 | 231 | 0 | 1,528 |

The rule by class also takes the allowance from the later queries of a page load. With it, a storm of `uuid` at 170 wakes/s had a p99 of 1,703 ms in one run and 765 in another, against 768 before.
The slow run may have met a stall of the host. The rule by time was chosen because it changes nothing for a program that starts within 2 s of its wake. No wake storm was run with it.

F2 is still missed for reads, whose p99 is 2.3 times that without noise in this run. No rule or bound of memory has changed.

## Tests

`Fairness.ColdProgramsOfManyAwakeDatabasesAreIsolated` fails without the fix. `Fairness.WakesThatMostlyWaitForPagesAreNotIsolated` is the earlier test of the allowance, with a new name.

## What remains

**Scans that wake their databases keep the allowance, and that is still worse than in 0.3.0.** With `WAKEDB_IDLE_TIMEOUT=2s`, the scanners sleep between the phases:

| Build | Reads | Commits | Wakes | Their retries |
|---|---|---|---|---|
| Release 0.3.0 | 42 | 331 | 1,627 | 10 |
| With the fix | 36 | 4,152 | 6,006 | 1,346 |

A scan that starts within 2 s after another query has woken its database should still delay reads. That was not measured.
A bound on the number of programs that use the allowance at once should cover both cases. It needs wake storms to size it, and was not built.

**The refusals beside memory-heavy tenants have another cause, which 0.3.0 has too.** With 1 GiB and `--noise heap,result,body,write --noisy-databases 64 --connections 16`:

| Build | Reads | Commits | Wakes | Their retries |
|---|---|---|---|---|
| Release 0.3.0 | 1,174 | 3,615 | 419 | 2,146 |
| Before | 768 | 2,835 | 495 | 1,076 |
| The rule by class, two runs | 2,424; 86 | 3,137; 1,556 | 1,749; 284 | 3,138; 283 |
| With the fix | 753 | 2,575 | 671 | 823 |
| The rule by class, and the cache is never [emptied](bugs/stress-18-refusals-after-concurrent-reads.md) | 468 | 1,669 | 350 | 240 |

The refusals for `memory` that were logged name mostly the noisy tenants. The others get `query_cpu`, in the first seconds of the first noisy phase.
In the run that was examined, the cache then fell from 310 to 80 MB, and the node sent 14,000 GETs in 3 s. That suggests that the others' refetching overloads it. Never emptying the cache did not end the refusals, so that rule stays.
