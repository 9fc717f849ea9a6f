# The rebuild of stale indexes cleared defer_foreign_keys

Found by the independent check of SQL and storage.

## Symptom

In the first `BEGIN IMMEDIATE` after an upgrade, a child row before its parent failed.

## Cause

The rebuild commits on its own, and a commit resets the flag.

## Fix

`RebuildStaleIndexes` restores the flag. It does nothing under `query_only`, where its error advised dropping the index.

## Tests

`tests/regressions/upgrade/index-rebuild-keeps-defer-foreign-keys.js`. The `query_only` case has no test.

## Cost

None.
