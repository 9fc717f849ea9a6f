# A describe request made a transaction's first write fail

Found by the independent check of SQL and storage.

## Symptom

`prepare()` after `BEGIN` made the write fail with `SQLITE_BUSY` beside another writer.

## Cause

The request pinned a snapshot for the rest of the transaction.

## Fix

A `describe` releases the snapshot that it has pinned, and one of `BEGIN READONLY` no longer makes the transaction read-only. A
conflict after a read without a table reports `SQLITE_BUSY_SNAPSHOT`. Taking the write lock was rejected: a `describe` would wait.

## Tests

`tests/regressions/sql/describe-pins-no-snapshot.js`, and `tests/sql/session_state_test.cc`.

## Cost

None.
