# case_sensitive_like damaged a partial index or gave SQLITE_CORRUPT

Found by the independent check of pooled connections.

## Symptom

One request left a row out of an index with `LIKE`. The same request then failed with `SQLITE_CORRUPT`, also with the value `OFF`.

## Cause

The PRAGMA replaces `like()` by a non-deterministic function, which SQLite rejects only when it parses the schema.

## Fix

An assignment discards the parsed schema, so every such stream fails before it writes, with an error that names the PRAGMA. After
`OFF` the function is deterministic again. In a transaction, a savepoint first makes the virtual tables write their buffers.

## Tests

`tests/regressions/sql/cases/writes.js`, and the workload `Pragma` of `tests/sql/connection_reuse_test.cc`.

## Cost

With `LIKE` in an index or generated column, a stream can do nothing while the PRAGMA is on.
