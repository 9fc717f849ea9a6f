# The documented Prisma migration lost acknowledged writes

## Found by

The independent check of applications' use.

## Symptom

Rows that were inserted between the migration's copy and its `DROP TABLE` vanished. A 429 or 503 after the drop could also leave the
database without the table.

## Cause

Prisma's scripts have no transaction, and the shell committed each statement alone.

## Fix

`wakedb shell --migration` turns foreign keys off, runs the script in `BEGIN IMMEDIATE`, checks the foreign keys and commits. The command of
0.2.0 is in deployment scripts, so the shell also enters this mode at Prisma's `-- RedefineTables` comment. Documenting `echo` commands
around the script was rejected: a violation in `foreign_key_check` would not fail it.

## Tests

The regression script `user-02`, and the two migration tests of `tests/cli/shell.test.js`.

## Cost

Writers wait for the whole migration. A row that violated a foreign key before the migration fails it too.
