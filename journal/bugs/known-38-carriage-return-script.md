# A script with CR line ends ended at its first comment

## Found by

The project's design review, by reading.

## Symptom

An import or a piped shell exited with 0, and the statements after a `--` comment had not run.

## Cause

SQLite ends such a comment only at LF.

## Fix

Text after a CR in a `--` comment or a dot command is an error. Treating CR as a line end was rejected, because it would run text that
SQLite and every other tool treat as a comment.

## Tests

The regression script `known-38`, and the CR cases of `tests/cli/import.test.js` and `tests/cli/shell.test.js`.

## Cost

None.
