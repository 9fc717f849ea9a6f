# defer_foreign_keys before BEGIN IMMEDIATE was cleared

Found by the independent check of SQL and storage.

## Symptom

After a wake, a child row before its parent failed with `SQLITE_CONSTRAINT`.

## Cause

The schema check was a `SELECT` in autocommit mode, whose end clears the flag.

## Fix

`RefreshSchema` reads the cookie from the B-tree without a statement. A hook keeps the flag while SQLite's own statements load the
schema or connect a virtual table, which restoring it around the check would have missed.

## Tests

`tests/regressions/sql/defer-foreign-keys-survives-begin.js`, and the workload `ForeignKey` of `tests/sql/connection_reuse_test.cc`.

## Cost

None.
