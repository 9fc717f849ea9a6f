# A `COMMIT` with a syntax error ended the refusals after a failed `BEGIN` (sql-121)

## Found by

The independent check of the SQL fixes. It is a regression of the fix of sql-77.

## Symptom

After a failed `BEGIN` and `COMMIT TRANSACTION 1`, an `INSERT` autocommitted despite the request's `ROLLBACK`.

## Cause

`IsCommitOrRollback()` accepted any token but `TO` as the transaction name.

## Fix and cost

It accepts only a name of SQLite's grammar: a terminated quoted string, or an identifier that is not a reserved word.
The list of reserved words must follow upgrades of SQLite.

## Tests

The script of this id, and `tests/sql/aborted_transaction_test.cc`.
