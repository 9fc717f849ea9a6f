# The DROP TABLE guard missed ON UPDATE actions

## Found by

The independent check of SQL execution.

## Symptom

Dropping a table with a self-referencing `ON DELETE SET NULL` set another table's values to NULL through its `ON UPDATE CASCADE`.

## Cause

The guard considered only `ON DELETE` actions, and only triggers in the table's own schema.

## Fix

With a self-reference that updates rows, it also considers every `ON UPDATE` action that references the table. It does not compare columns,
because updates can chain. Temporary triggers count too.

## Tests

The case of this id in `tests/regressions/sql/cases/alter-table.js`, and `DropTableGuardTest.AllowsASelfReferenceUnlessItFiresTriggers`.

## Cost

None.
