# A failed schema change stayed in a pooled connection

Found by the independent check of SQL and storage.

## Symptom

Other streams read and wrote the wrong column, and left rows out of a new index.

## Cause

The statement's rollback restored the stored cookie, but not the parsed schema, and `COMMIT` cleared the flag that would discard
it. Another connection's change then made the cookies equal.

## Fix

`ReuseTracker` discards the parsed schema when a transaction ends that had a schema statement and any failure or rollback. A
connection that has written a schema change never returns to the pool, because SQLite edits its parsed schema in place. `ANALYZE`
changes the schema cookie, so that all connections load the same statistics. A failed schema statement also makes the next statement compare the cookie.

## Tests

`tests/regressions/sql/failed-ddl-discards-pooled-schema.js`, and the workload `SchemaChange` of `tests/sql/connection_reuse_test.cc`.

## Cost

Each request that changes the schema costs a new connection and one parse of the schema. `ANALYZE` raises `schema_version`.
