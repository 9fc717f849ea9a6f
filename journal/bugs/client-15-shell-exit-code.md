# `wakedb shell` never exited with 75

## Found by

The independent check of the clients.

## Symptom

With the node down, the exit code was 1, as for a syntax error.

## Cause

`Shell::RunScript` replaced every error code, because earlier statements might have committed.

## Fix

It keeps the code unless a write or a transaction of the script has completed.

## Tests

The regression script `client-15`, and "a refused script exits with 75 only if it has committed nothing" in `tests/cli/shell.test.js`.

## Cost

None.
