# An idle sleep raced with a new session

Found by the independent check of the core.

## Symptom

A stream lost its temporary table, and writes stalled for 5 s.

## Cause

`TryStartSleep` left the primary active between its check and the release.

## Fix

It enters `kQuiescing` under the lock of the check.

## Tests

The script `core-11`: 0 of 15,386 streams lost their table.

## Cost

None.
