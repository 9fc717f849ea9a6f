# A dump was imported without the tables that it rolled back

## Found by

The independent check of backup, import and export.

## Symptom

A second transaction that ended with `ROLLBACK; -- due to errors`, or a table in `ATTACH '' AS extra`, was missing after an import with exit
code 0.

## Cause

A rollback was noticed only through an empty schema, and every statement could attach the unnamed database that `VACUUM` needs.

## Fix

The authorizer refuses `ROLLBACK`, and permits that attachment only in a plain `VACUUM`. `ROLLBACK TO` stays valid: no dump tool reports a
failure with it.

## Tests

The regression script `backup-13`, and "an invalid dump creates nothing" in `tests/cli/import.test.js`.

## Cost

A script that uses `ROLLBACK` on purpose cannot be imported.
