# Shorter and stricter CI

## Problem

`.ci/run` took 22 to 28 minutes on 32 cores. It has three serial phases: builds, lint and quick tests; one exclusive test; and `make test-slow`.
The last first built two old releases, then ran the slow scripts on 8 workers, and then the open ones.

One run of the 257 slow and open scripts, 6 at a time on a machine with a load of 20 to 40, took 5,235 s of script time. The longest took 207 s, and 20 took a minute or more. None failed.
The 205 quick scripts take 260 s in total. `clang-tidy` takes 7 to 15 s for each of 566 files (four were timed), so the first phase is bound by the CPU.

## Options

These are schedules computed from that run's durations, not runs of CI.

| Schedule | 8 workers | 11 | 16 |
|---|---|---|---|
| Slow scripts, then open scripts | 737 s | 568 s | 423 s |
| One pool | 712 s | 534 s | 389 s |
| One pool, the 20 longest first | 682 s | **506 s** | 358 s |

The order was the first guess, and gains only 30 s. The worker count gains most. Scripts mostly wait, but those of overload and memory use several cores and gigabytes,
and a random failure costs a whole run. So a script gets three cores instead of four, and not two.

The only release that is still [needed](old-releases.md) is built in the first phase, at a low priority. That takes two serial builds out of the last phase, and adds one build's CPU time to the first.

In a run with an empty cache for the sanitizers, beside other builds, the builds took 408 s (release), 691 s (tsan) and 1,060 s (asan) with 10 jobs each. Lint took 9,000 s of CPU time.
The asan stage ended last, on a mostly idle machine, so its build now has 21 jobs.

Rejected without a run: lint beside the slow scripts. It would hide about 3 minutes, but scripts with time limits would always run on a saturated machine.

## Open bugs

The script of an open bug could pass unnoticed. In three runs of 54 scripts, only `core-80`, `core-114` and `sql-122` ever passed.
Now a pass fails the test, except for these and for the others whose verdict depends on a memory peak, a rate, a race with a relocation or the CPU model.

## Crashes

Many scripts pass if a symptom is absent, which it also is after a crash. `reportVerdict` now checks every process that the harness or `wakedb dev` has started.
The exit event is not enough: a script can reach its verdict before its event loop sees it, so the check also reads the wait status of a zombie from `/proc`.
`SIGKILL` does not count, because scripts send it, so a kill for lack of memory is still missed. No script depended on a crash.

## Lock annotations

Fifteen files had `ABSL_GUARDED_BY`, which nothing checked: `-Wthread-safety` needs attributes that libstdc++'s locks lack.

| Option | Result |
|---|---|
| A mutex class of our own | It changes 76 files, for a check that only lint runs. |
| Lint with libc++ | Another library than the build's. Not tried. |
| **Specializations of the two lock templates, for lint only** | One header. Those files gave 17 warnings, all in code that holds the lock in a way the analysis cannot see. |

As an experiment, 73 more members in five modules were annotated mechanically. They gave about 100 warnings. Nearly all were in helpers that need the lock, in predicates of waits, or on members that the mutex does not guard. None showed a race.
Only the classes without such predicates kept their annotations.
