# An index changed the result of queries with mixed collations (sql-46)

## Found by

The independent check of the core. Unpatched SQLite 3.53.4 also omits the rows.

## Symptom, cause and fix

| Query | Cause | Hook |
|---|---|---|
| `t.a = u.a AND t.a COLLATE BINARY > 'b'` on `NOCASE` columns | The planner applied the second term to a `BINARY` index of `u.a`. | It follows an equality only if that has the index's collation, or `BINARY`. |
| `b IN (SELECT a COLLATE NOCASE ...)` | The planner took the collation from `b` alone, and searched a `BINARY` index. | It considers the subquery's column, as the comparison does. |

Such queries now scan. The first hook also added sorts, until the fix of [sql-71](sql-71-collation-plans.md).

## Test

The case of this id in `tests/regressions/sql/cases/index-searches.js`, which also checks that an index with the right collation is still used.
