# A mismatched foreign key hid the orphans of ALTER COLUMN

Found by the independent check of SQL and storage.

## Symptom

A new collation of a parent key orphaned rows of a child table that had another, mismatched key.

## Cause

`foreign_key_check` fails for the whole table, which counted as one violation both before and after.

## Fix

The statement is refused if a table that still has a mismatch has a key on the altered column. Checking each key by a query
would duplicate the affinity and collation rules of SQLite.

## Tests

`tests/regressions/sql/cases/alter-table.js`.

## Cost

Such a mismatch must be repaired first, even if no row would be orphaned.
