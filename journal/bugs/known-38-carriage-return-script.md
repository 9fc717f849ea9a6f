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

## What was added later

| Cut | Now |
|---|---|
| Inside a block comment | Refused by the import, the shell and a job |
| Of a migration: inside a statement, before the first one, or inside Prisma's `-- RedefineTables` section | Refused ([client-508](client-508-truncated-migration-commits-fragment.md)) |
| Of a dump, after an `INSERT` outside a transaction | Imported with a warning that names the last line. Every complete seed file gets it too, so it is no fix. |
| Of a migration, between other statements | Applied. Under `set -o pipefail` the producer's failure shows, but only after the commit: download the file first. |

Drizzle's rebuild cannot be checked like Prisma's. In a file with several rebuilds, it writes `PRAGMA foreign_keys=ON` only after the first.
