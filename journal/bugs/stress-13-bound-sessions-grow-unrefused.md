# Sessions with temporary objects grew without a refusal

Found by the independent check of overload and limits.

## Symptom

100 sessions took a node to 800 MiB with a limit of 512 MiB, and only another database got 429.

## Cause

Each request could add 1 MiB without a reservation, and the total was only recorded afterwards.

## Fix

`ResourceGovernor::ReserveMemory` asks the ledger for that MiB as soon as the connection holds more than it is charged for.

## Tests

`tests/regressions/memory/bound-sessions-fit-limit.slow.js`.

## Cost

Under memory pressure, a small request of a large holder can get 429, which ends its session.
