# A cached statement used a partial index for other arguments

Found by the independent check of pooled connections.

## Symptom

A `SELECT` missed rows, and a `DELETE` with `NOT EXISTS` removed rows that it had to keep.

## Cause

`sqlite3VdbeSwap` keeps the first compilation's mask of the parameters that affect the plan. Later compilations, which see
values or a new index, depend on more parameters, and binding those did not expire the plan.

## Fix

A hook combines both masks. Always binding repeated values was rejected: it does not cover an index that is created later.

## Tests

`tests/regressions/sql/partial-index-plan-follows-arguments.js`, and the workload `PartialIndex` of `tests/sql/connection_reuse_test.cc`.

## Cost

Such a statement is compiled again whenever one of those arguments changes.
