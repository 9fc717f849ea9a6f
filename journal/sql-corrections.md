# Correcting SQLite's writes without causing the next bug

## The problem

Release 0.3.0 had eleven known wrong results in SQL. Several earlier corrections had caused the next bug: sql-91 caused sql-102, sql-107, sql-150 and sql-151, and
sql-160 caused sql-173. Each had passed the test of its own example.

## The method

Each correction is one patch, and has a generator of scripts for the code path that it changes (`tests/regressions/support/sql_generators.js`). The reference is
a statement that takes another path, so no model of SQLite is needed. Every script also ran on 0.3.0, and each statement's result was compared.
That shows what a correction changes besides the fault.

| Generator | Bugs | Reference | Failed of 4,000 on 0.3.0 | Afterwards |
|---|---|---|---|---|
| Upserts | [sql-210](bugs/sql-210-upsert-skips-affinity.md) | The row as `REPLACE` stores it | 1,822 | 0 |
| Rows of `VALUES` | [sql-211](bugs/sql-211-values-skip-name-resolution.md) | `UNION ALL` | 2,420 | 0 |
| Generated columns | [sql-212](bugs/sql-212-before-trigger-reads-null-input.md), [sql-215](bugs/sql-215-stored-copy-of-real-is-integer.md) | An `AFTER` trigger, and the expression in a query | 3,615 | 0 |
| Constraints of `STORED` columns | [sql-91](bugs/sql-91-update-changes-unrelated-stored-column.md) | `integrity_check`, `foreign_key_check` | 733 | 0 |
| Copies into a parent table | [sql-213](bugs/sql-213-table-copy-keeps-violation.md) | The copy with `WHERE true` | 2,326 | 0 |
| `RETURNING` of virtual tables | [sql-214](bugs/sql-214-virtual-table-returns-no-rowid.md) | The table's new rows | 3,999 | 0 |
| Self-references | [sql-183](bugs/sql-183-key-update-counts-own-row-twice.md), [sql-184](bugs/sql-184-self-reference-ignores-collation.md) | The orphans of the same write without a foreign key | 207 | 0 |
| Triggers of `REPLACE` | [sql-200](bugs/sql-200-replace-trigger-duplicates-unique-key.md) | `integrity_check` | 47 | 0 |

Where both builds passed, a statement that 0.3.0 had accepted differed in two generators. In 15 upserts, a `STRICT` table refused the reference, and the inspected ones had converted
excluded values. In 261 scripts with `STORED` columns, the inspected difference was the refusal below. The comparison also found a fault that no reference had: SQLite refused valid `UPDATE OR REPLACE`
statements (sql-200).

## Cost

Of 141 common writes and queries on ten schemas, 127 have the same program as before.

| Programs | Difference |
|---|---|
| 8 upserts on a rowid | One instruction after a conflict |
| 5 with `REPLACE`, a foreign key and a unique index | Another second check, with the same searches. SQLite's remains as unreachable code. |
| An `UPDATE` of a `TEXT` key that its own table references | It deletes its row first: 37% slower in bulk. |

Times are the least of nine runs on a shared machine, where a program with the same searches differed by 11%.

## The constraints of a recomputed column

An `UPDATE` computes every `STORED` column again, and can get another value although no input is assigned.

| Option | Result |
|---|---|
| Keep the old value | Tried for 0.3.0. It caused sql-102 and sql-107. |
| Compute it from stored values in an `INSERT` too | Not built. Nested JSON would become a string, and existing rows would still change once. |
| Treat each `STORED` column as assigned | Not built. Every `UPDATE` would search for the parent, and twice for the children, which scans a child table without an index. |
| Refuse each change of a column that a constraint uses | Not built. After an import, a last digit of `round()` would block a row that satisfies `CHECK (total >= 0)`. |
| Evaluate the `CHECK`, and refuse a change of a foreign key's column | Chosen. It reads no other row, and assigning an input runs SQLite's full checks and actions. |

A `STORED` key without any input has no such remedy: `ALTER COLUMN` can change its constant only with foreign keys off.

## What is left

The reading of this code found one more fault, [sql-217](bugs/sql-217-table-copy-ends-trigger.md). No search for others was made.
