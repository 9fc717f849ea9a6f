# An export that was cut off exited with 1

## Found by

The independent check of backup, import and export.

## Symptom

A node was killed during `db export`. The exit code was 1, although a retry succeeded.

## Cause

A broken exchange was an unknown outcome, even for a GET.

## Fix

`NodeClient` reports a broken GET as unavailable. An import whose file changes while it is read exits with 75 too.

## Tests

The regression script `backup-12`.

## Cost

None.
