# A failed INSERT was committed after another stream used defer_foreign_keys

Found by the independent check of SQL and storage.

## Symptom

An `INSERT` failed with `SQLITE_CONSTRAINT`, but its row was committed. A cached `DELETE` skipped `ON DELETE RESTRICT`.

## Cause

SQLite reads the flag while it compiles, and clears it at the end of a transaction without expiring statements.

## Fix

`ExpireOutdatedStatements` expires all statements when any flag of the connection has changed, whatever changed it.

## Tests

`tests/regressions/sql/deferred-insert-is-not-reused.js`, and the workload `ForeignKey` of `tests/sql/connection_reuse_test.cc`.

## Cost

A connection compiles its statements again after a transaction with `defer_foreign_keys`.
