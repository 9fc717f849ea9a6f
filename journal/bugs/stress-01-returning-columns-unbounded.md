# RETURNING allocated memory without a bound

Found by the independent check of overload and limits.

## Symptom

A request of 350 kB took a node beyond 4 GiB.

## Cause

The columns of a write without rows, and step errors, were neither limited nor reserved.

## Fix

A statement with columns fails before it runs if the results already exceed `max_result_bytes`. Every step first reserves the results
so far, and past the limit an error message is cut to 96 bytes. Statements without columns, such as `ROLLBACK`, still run.

## Tests

`tests/regressions/memory/returning-columns-are-bounded.slow.js`, and `BoundsTheColumnsOfWritesAndTheErrors` in `tests/sql/limits_test.cc`.

## Cost

None.
