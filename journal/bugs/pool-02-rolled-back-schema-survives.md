# A rolled back schema change stayed in a pooled connection

Found by the independent check of pooled connections.

## Symptom

After a rolled back `DROP COLUMN`, other streams read and wrote the wrong column.

## Cause

A failed `ALTER TABLE` clears the flag that makes a rollback discard the schema, and the next statement loads the uncommitted
one. The cookie did not reveal it once another connection had committed as many changes.

## Fix

`ReuseTracker` discards the parsed schema when a transaction ends that had a schema statement and any failure or rollback. A
connection that has written a schema change never returns to the pool, because SQLite edits its parsed schema in place. `ANALYZE`
changes the schema cookie, so that all connections load the same statistics.

A reset directly after the failure was rejected: the next statement loads the uncommitted schema again.

## Tests

`tests/regressions/sql/rollback-discards-pooled-schema.js`, and the workload `SchemaChange` of `tests/sql/connection_reuse_test.cc`.

## Cost

Each request that changes the schema costs a new connection and one parse of the schema. `ANALYZE` raises `schema_version`.
