# An import accepted objects that need a missing extension

## Found by

The independent check of backup, import and export.

## Symptom

Views and triggers with `generate_series()`, a view with `ORDER BY ... COLLATE uint`, and an FTS4 table with `compress=` were imported, and
then failed.

## Cause

SQLite reports a missing table-valued function like a dropped table, omits a view's `ORDER BY` in the check's `UNION`, and resolves
compression functions only for a row.

## Fix

The check looks for a call of the missing table in views and triggers, also compiles a plain `SELECT` of each view and an `UPDATE` of the
rowid, and compiles a call of each compression function.

## Tests

The regression script `backup-08`, and `SchemaCheckTest.NamesOtherObjectsOnlyInTheFullScope`.

## Cost

None.
