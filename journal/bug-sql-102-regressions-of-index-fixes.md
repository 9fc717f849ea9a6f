# Regressions and gaps of the index fixes (sql-102 to sql-108, sql-110, sql-111)

## Found by

The independent checks of the SQL and transaction fixes. For sql-100 and sql-101, see [ops-49](bug-ops-49-math-index-depends-on-host.md).

## Symptom, cause and fix

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| sql-102, sql-107 | `ALTER COLUMN` kept an old `STORED` value, and an `UPDATE` turned nested JSON into a string. | For sql-91, an `UPDATE` kept a `STORED` column without an assigned input, and so lost its subtype. | Undone. sql-91 is open again. |
| sql-103, sql-105 | `ADD COLUMN` damaged the definition of an index, or failed. | For ops-51, it requoted strings with a function that resolves names against a temporary table. A single-quoted key is a column name again. | Undone. As in SQLite, an added column with the name of a double-quoted string in an index needs `REINDEX`. That part of sql-105 and ops-51 is open. |
| sql-104, sql-108 | After an upgrade or import, a `DELETE` failed with `SQLITE_CORRUPT`. | Another build indexed another value for the default of an added column. | More kinds of default make an index stale. Its comparison does not round integers. |
| sql-106 | An indexed virtual column lost its subtype in an aggregate, and through a view. | See [sql-95](bug-sql-95-group-by-loses-subtype.md). Flattening a view also dropped the flag of the reference. | Flattening keeps it. |
| sql-110, sql-111 | `foreign_key_check` trapped on a stale parent key with an `IN` list, and timed out on a large parent. | For sql-52, it built a transient index of the parent for each foreign key, and started no rebuild. The list took a cursor of the check. | Undone. sql-52, a clear error, is open again. |

The fix of sql-47 also kept an index from covering a virtual column such as `price * quantity`, which made a sum 10 times slower.
The index covers it again if arithmetic or a function call computes the value, whose type is then certain.

## Cost

Import and `verify` do not compare a stale index with such a default. Its rebuild does.

## Rejected

Three further patches passed these scripts: `foreign_key_check` reserved its cursors first, an `UPDATE` also computed the `STORED` inputs of a changed `STORED` column, and `ADD COLUMN` rebuilt the affected indexes.
They had no independent check, and the patches before them had caused these regressions.

## Tests

The scripts of these ids, and `tests/sql/index_values_test.cc`.
