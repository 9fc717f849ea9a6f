# A rolled back FTS5 option applied to other streams

Found by the independent check of SQL and storage.

## Symptom

Other streams ranked with a function whose assignment was rolled back.

## Cause

FTS5 keeps a cached option if its configuration has no row for it.

## Fix

A connection disconnects its virtual tables whenever it moves to a snapshot other than its own last commit, and after any
failure or rollback. Hooks for single FTS5 options were rejected, because they leave every other cached value of every module. This
also replaces the earlier workaround for FTS5's stale structure in `integrity_check`.

## Tests

`tests/regressions/sql/cases/virtual-tables.js`, and the workload `FullText` of `tests/sql/connection_reuse_test.cc`.

## Cost

After another connection's commit, the first use of a virtual table connects it and compiles its statements again.
