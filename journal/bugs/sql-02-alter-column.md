# ALTER COLUMN left rows and indexes that contradict the new definition (sql-02, sql-09, user-05)

## Found by

The independent checks of SQL execution and of applications' use.

## Symptom

A new type for a key column of a `WITHOUT ROWID` table converted no row, so lookups missed and the key accepted duplicates. A `CHECK` on
other columns, a deferred `REFERENCES` and a parent key without its old collation accepted violating rows. An index on a stored generated
column kept the old values.

## Cause

The statement relied on `UPDATE t SET c = c`. SQLite skips a row whose converted key it cannot find, and the constraints and indexes that
depend on no assigned column. Its foreign key counter cancels old violations against new ones.

## Fix

The statement now verifies its result, and rolls back unless the `UPDATE` changed every row, the table passes `integrity_check`, and
`foreign_key_check` finds no more orphans in it or its children than before. A generated column's indexes are rebuilt after the `UPDATE`
too. Converting the key by a copy was rejected, because every other change of a key is refused.

## Tests

The cases of these ids in `tests/regressions/sql/cases/alter-table.js`, and `AlterColumnTest.RefusesViolationsThatAnUpdateDoesNotDetect`.

## Cost

The statement also reads the indexes of the table, and scans the tables that reference it twice. A deferred key is checked by the statement
instead of the commit.
