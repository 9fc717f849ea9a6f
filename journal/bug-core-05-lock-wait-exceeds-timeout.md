# A write waited for the lock for twice request_timeout

Found by the independent check of the core.

## Symptom

The second waiting write got 429 after 19.5 s.

## Cause

Routing, the write queue, the lock, the lease and the log tail each started a new deadline.

## Fix

`PrimaryExecution` gives each wait only what routing, the queue and the lock have left, also when an optimistic execution is repeated.
A commit renews it. Using the query's deadline itself was rejected: a write behind a long statement would get no time to wait.
Time before the primary woke is not deducted: a write that a relocation had delayed would get 429 (`Relocation.WaitsForALongWriteQueue`).

## Tests

`tests/regressions/slow/core-05-*.js`. The waits for the lease and the log tail have no test of their own.

## Cost

A request that was slow to route is refused sooner.
