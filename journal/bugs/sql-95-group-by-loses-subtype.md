# A virtual column lost its JSON subtype under `GROUP BY` (sql-95)

## Found by

The work on [sql-92](sql-92-indexed-virtual-column-loses-subtype.md).

## Symptom

`json_group_array(g)` of a virtual JSON column nested the value with one query plan, and quoted it with another. Native SQLite does the same.

## Causes and fixes

A comparison ran 1,440 grouped queries on virtual columns, with several indexes and joins. The reference was native SQLite without indexes, with each column replaced by its expression. 1,309 differed.

| Cause | Fix | Differences left |
|---|---|---|
| A sorted record has no subtypes. | It gets one more field for each virtual column. | 880 |
| An aggregate query read the column from an index. The fix of sql-92 missed that form of reference. | It computes the column if any reference needs the subtype. | 76 |
| An operand of `CASE` was read from an index, with or without `GROUP BY`. | The need for a subtype passes through `CASE`, `CAST`, `COLLATE` and unary `+`. | 0 |

## Cost

Up to two bytes for each virtual column of a sorted row. A query that passes such a value to a JSON function reads the table's row.

As in SQLite, a value can still lose its subtype when it passes through a subquery or a window.

## Tests

The case of sql-95 in `tests/regressions/sql/cases/generated-columns.js`, and `tests/sql/index_values_test.cc`.
