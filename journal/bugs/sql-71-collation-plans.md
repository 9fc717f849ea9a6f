# Wrong results with mixed collations, and an extra sort (sql-71 to sql-73)

## Found by

The independent check of the fix of [sql-46](sql-46-index-ignores-collation.md). That fix caused sql-71. The others are bugs of SQLite's planner, and 0.2.0 has them.

## Symptom, cause and fix

| Id | Symptom and cause | Hook |
|---|---|---|
| sql-71 | A `NOCASE` join with `ORDER BY` and `LIMIT 10` read 600,000 rows instead of 15. The search that proves an `ORDER BY` term constant has no index, so it followed only `BINARY` equalities. | It also follows equalities that have the term's collation. |
| sql-72 | `t.a = u.a OR t.b = u.a` omitted or added rows. The planner converted it to `u.a IN (t.a, t.b)`, which has the collation of `u.a`. | It converts only if every equality has the collation of the `IN`. |
| sql-73 | `(a, b) > ('a', 'x' COLLATE NOCASE)` omitted rows. `COLLATE` marked the whole right operand, whose first element has no collation, so the planner searched a `BINARY` index for a `NOCASE` column. | The index must also have the collation with which the first elements compare. |

The first attempt at sql-73 replaced the collation instead of adding a condition. Its results were right, but it also turned scans into searches in schemas with one collation.

## Cost

The queries of sql-72 and sql-73 can now scan.

## Tests

The cases of these ids in `tests/regressions/sql/cases/index-searches.js`. In addition, 578,000 random queries, half of them with mixed collations, had the same results with and without indexes. Before, 6,075 of the mixed ones differed.
With one collation, the only plans that changed had `ORDER BY`, as sql-71 requires.
