# Import refused exports (ops-51; ops-50, open)

## Found by

The independent check of the operator's tools.

## Symptom, cause and fix

| Id | Cause | Fix |
|---|---|---|
| ops-51 | An index had a JSON subtype in its entries. | [sql-90](bug-sql-47-index-value-differs-from-row.md). |
| ops-51 | An export had to have usable virtual tables, but plain SQL can break an FTS4 table. | An export whose schema an import would refuse has revision 3, and SQLite must only load that schema. Its computed indexes are then stale. |
| ops-51 | `ADD COLUMN active` turned the string `"active"` in an index into that column, without a rebuild. | Open: the [fix was undone](bug-sql-102-regressions-of-index-fixes.md). |
| ops-50 | An export of 0.2.0 has no marker, so it gets the stricter check of a foreign file. | None. Its header can equal that of any file of SQLite 3.53. [Setting one byte](../docs/sql.md#imported-schemas) exempts it. |

An export is still refused if `verify` reports one of its indexes, as after `ADD COLUMN` with the name of a double-quoted string in an indexed virtual column.
Marking every export would avoid that, but every restored database would start with stale indexes.

## Tests

The script `ops-51`, `open/ops-50` and `open/ops-51`.
