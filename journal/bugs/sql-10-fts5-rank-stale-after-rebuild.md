# A pooled connection kept an old FTS5 rank function

Found by the independent check of SQL and storage.

## Symptom

One query had two orders at one commit token.

## Cause

FTS5 caches its options by a cookie, which `rebuild` can set back to an earlier value.

## Fix

A connection disconnects its virtual tables whenever it moves to a snapshot other than its own last commit, and after any
failure or rollback. Hooks for single FTS5 options were rejected, because they leave every other cached value of every module. This
also replaces the earlier workaround for FTS5's stale structure in `integrity_check`.

## Tests

`tests/regressions/sql/fts5-rank-follows-rebuild.js`, and the workload `FullText` of `tests/sql/connection_reuse_test.cc`.

## Cost

After another connection's commit, the first use of a virtual table connects it and compiles its statements again.
