# The prompt's keep-alive pinned a snapshot

## Found by

The independent check of the clients.

## Symptom

The first statement after a typed `BEGIN` missed an acknowledged row, or failed with `SQLITE_BUSY`.

## Cause

The keep-alive was `SELECT 1`, which pinned the snapshot of the deferred transaction.

## Fix

It is two `get_autocommit` requests. A single one would disclose an aborted transaction.

## Tests

The regression script `client-09`. `tests/cli/shell.test.js` shows that the transaction still outlives the idle timeout.

## Cost

None.
