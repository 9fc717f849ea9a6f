# ALTER COLUMN failed for an unrelated CHECK, and a CTE named optimize made a query a write

## Found by

The project's own records.

## Symptom

A row that violated another column's `CHECK` made `ALTER COLUMN` fail. A subquery with `WITH optimize(a) AS (...)` was refused with read-only access.

## Cause

`ALTER COLUMN` ended with an `integrity_check` of all constraints. The classifier took every `optimize(` for FTS3's function.

## Fix

The new definition's `CHECK` expressions are evaluated by a query, and `integrity_check` ignores the others: the `UPDATE` has evaluated those that use the column.
That does not hold for a generated column with a constant expression, so generated columns keep the whole check. The classifier recognizes a column list by the `AS (` after it.

## Tests

`AlterColumnTest.AllowsRowsThatViolateAnUnrelatedCheck` and `ProgramTest.RecognizesStatelessReads`.

## Cost and limits

One more scan for each `CHECK` of the column. Altering a generated column still fails for any violated `CHECK`.
