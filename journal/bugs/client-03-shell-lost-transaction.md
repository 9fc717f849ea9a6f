# The prompt committed the rest of a lost transaction

## Found by

The independent check of the clients.

## Symptom

After the primary was killed inside `BEGIN IMMEDIATE`, a pasted debit, credit and `ROLLBACK` committed the credit alone.

## Cause

`SqlSession` forgot the transaction after any failed request, and the prompt skipped only one line.

## Fix

`SqlSession` keeps the transaction as aborted until `ROLLBACK` or `COMMIT`. A `BEGIN` or `SAVEPOINT` that fails, or that is skipped after an
error on its line, has the same effect. The prompt skips whole statements instead of lines. Flushing the terminal's input was rejected: a
paste over SSH arrives in pieces.

## Tests

The regression script `client-03`, and "at the prompt, nothing commits after a BEGIN that failed or was skipped" in
`tests/cli/shell.test.js`.

## Cost

A mistyped `BEGIN` needs a `ROLLBACK`.
