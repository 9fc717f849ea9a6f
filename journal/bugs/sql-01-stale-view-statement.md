# A cached query returned the rows of a replaced view

Found by the independent check of SQL and storage.

## Symptom

A query on a view without a table returned the old rows, even after `DROP VIEW`.

## Cause

Such a statement has no `OP_Transaction`, which is where SQLite compares the schema cookie.

## Fix

`ExpireOutdatedStatements` compares the inputs of a compilation before every statement: the connection's flags, and each schema's
cookie and generation. Any difference expires all statements.

## Tests

`tests/regressions/sql/cached-statement-follows-view-definition.js`, and the workload `View` of `tests/sql/connection_reuse_test.cc`.

## Cost

A comparison of 24 bytes per statement.
