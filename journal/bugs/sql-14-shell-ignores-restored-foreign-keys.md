# The shell ignored foreign_keys = ON after Prisma's RedefineTables

Found by the independent check of SQL and storage.

## Symptom

A `DELETE` after that step did not cascade, and a reused rowid inherited the child rows.

## Cause

The implicit transaction lasted until the end of the input, and SQLite ignores the PRAGMA in a transaction.

## Fix

Without `--migration`, the shell checks the keys and commits before `PRAGMA foreign_keys = ON`.

## Tests

`tests/regressions/shell/restores-foreign-keys-after-redefinition.js`.

## Cost

None.
