# A subquery in an aggregate read NULL for an indexed expression (sql-120)

## Found by

The independent check of the SQL fixes.

## Symptom

With an index on `(k, a + b)`, `SELECT sum((SELECT a + b)) FROM t WHERE k = 1 GROUP BY a` returned NULL for each group. Native SQLite 3.53 has the bug too.

## Cause

`analyzeAggregate()` mapped the expression to the index column and omitted its operands from the sorted records.
The later conversion of such expressions to column references skips subqueries, so the subquery still read the operands.
So did the unmatched rows of an outer join, which have no index entry. A `FULL JOIN` could thus omit them from a sum.

## Fix and cost

`analyzeAggregate()` maps no expression in a subquery, and none whose index can be at the NULL row of an outer join.
Such a query computes the expression from its operands, and may read the table for them.

## Test

The cases of this id in `tests/regressions/sql/cases/index-expressions.js`. A comparison of random aggregate queries with and without indexes found the case of outer joins.
