# Behaviours of SQLite that remain

Each was examined again for 0.5.0.

## A newer SQLite (R4)

On 2027-01-10, the source indexes of Debian sid, forky and trixie offered 3.53.4-2 and 3.46.1. The build already has 3.53.4, and so does conda-forge.
SQLite itself has [later releases](bugs/R4-faults-of-sqlite.md).

## A JSON value in a subquery or window (sql-95)

`json_array(j)` of a JSON value from a flattened, limited or materialized subquery, or from `first_value()`, gave `["[1]"]` in all four cases, both in 0.4.0 and in libSQL 0.5.
A scalar subquery gave `[[1]]` in both. So these results do not depend on the plan, and a program may rely on them: one that parses the inner string would fail if it became an array.
No change is right for both programs, and `json(j)` selects the other result.

## Double-quoted names (client-72, sql-105)

`SELECT "active" FROM t` has the same bytes in a program that means a string, which the manual allows, and in one that has misspelled a column. No server can tell them apart, and
stored views and triggers of imported files have the first meaning. Only a table copy, whose two lists show the intent, [is refused](bugs/client-72-drizzle-rename-overwrites-column.md).

`ADD COLUMN` now [refuses](bugs/sql-105-add-column-with-quoted-index-key.md) to change a `CHECK` or generated column of a table with rows, because those rows were computed with the string.
Views, triggers and empty tables have no such evidence: a migration may create them before the column that they name. Requoting the schema was tried, and [damaged an index](bugs/sql-103-add-column-rewrites-shadowed-index.md).

## A STORED column with a JSON input (sql-91)

`INSERT` with `json('[1]')` and with `'[1]'` store the same input, but give `json_array(input)` different values, as in SQLite. No recomputation from the row can return both.
Keeping the old value [was built and undone](sql-corrections.md#the-constraints-of-a-recomputed-column). The other way, ignoring the subtype in `INSERT` too, would silently store strings where programs get nested JSON today, and was not built.
`json_array(json(input))` is stable.

## The last bit of a math function (ops-49)

A result cannot equal both glibc's on each host and the same value on all hosts, because the hosts differ. The same library everywhere [was built](math-functions.md), and broke
every export with such an index and every imported `CHECK` on identical machines. Only indexes can be recomputed without changing the user's data, and they are.

## A memory error that does not trap (known-09)

A build whose `IsReusable()` is false after any statement gives each request a new instance. The script of known-09 then passes.

| Node's CPU time for a point read over HTTP (µs, two runs of 4,000, on a loaded machine) | 1 table | 50 tables with an index each |
|---|---|---|
| Pooled instances | 136, 112 | 109, 110 |
| A new instance for each request | 255, 287 | 497, 471 |

It was not kept. Every request of every database would cost 2 to 4.5 times as much, growing with the schema, and the transaction that has the memory error could still commit damaged pages.

The two full-text queries that once trapped were not recorded. A generator ran 268,200 queries on nine FTS3, FTS4 and FTS5 tables, with nested operators, `NEAR`, prefixes, both orders,
and extreme arguments of the auxiliary functions. 86,546 got an ordinary error and none trapped, so there was no fault to correct. It did not cover damaged full-text indexes.
That conclusion was wrong, because most such errors do not trap. [The second attempt](instance-reuse.md) was kept.
