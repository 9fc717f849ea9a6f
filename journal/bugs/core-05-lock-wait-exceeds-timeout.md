# A write waited for the lock for twice request_timeout

Found by the independent check of the core.

## Symptom

The second waiting write got 429 after 19.5 s.

## Cause

Routing, the write queue, the lock, the lease and the log tail each started a new deadline.

## Fix

`PrimaryExecution` gives each wait only what routing, the queue and the lock have left, also when an optimistic execution is repeated.
A commit renews it. Using the query's deadline itself was rejected: a write behind a long statement would get no time to wait.

At first, time before the primary woke was not deducted, because `Relocation.WaitsForALongWriteQueue` then got 429. So a write could wait 18 s across a hand-off.
That 429 had another cause: the delayed writes reach the new primary in any order, so the oldest could wait for the whole queue twice. The write queue now runs the
earliest deadline first, and all time is deducted. The longest wait in that test is 7.4 s.

## Tests

`tests/regressions/overload/lock-wait-obeys-timeout.slow.js`, `Relocation.DelaysNoWriteBeyondRequestTimeout`, `WriteQueueTest.RunsTheEarliestDeadlineFirst`.
The waits for the lease and the log tail have no test of their own.

## Cost

A request that was slow to route is refused sooner.
