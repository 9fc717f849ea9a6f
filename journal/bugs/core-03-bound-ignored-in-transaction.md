# A staleness bound was ignored inside a transaction

Found by the independent check of the core.

## Symptom

A read with `max_staleness_ms=100` returned a value that was overwritten 3 s earlier.

## Cause

Only `min_token` was compared with the pinned snapshot.

## Fix

A binding records the last request at whose arrival its snapshot was still the newest. A read with a nonzero bound gets 400 if that
is longer ago than the bound, like one with a newer token. 503 was rejected, because a retry in that transaction cannot succeed. Writes,
`COMMIT` and `ROLLBACK` still run, so a connection's default bound does not refuse them.

## Tests

`tests/regressions/freshness/bound-refuses-only-its-read.js`, `tests/regressions/freshness/bound-holds-in-transaction.js`.

## Cost

The later commit's own time is not recorded, so a read can be refused although that commit is younger than the bound.
