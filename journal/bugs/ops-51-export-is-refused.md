# Import refused exports (ops-51)

## Found by

The independent check of the operator's tools.

## Symptom, cause and fix

| Id | Cause | Fix |
|---|---|---|
| ops-51 | An index had a JSON subtype in its entries. | [sql-90](sql-90-index-entry-keeps-json-subtype.md). |
| ops-51 | An export had to have usable virtual tables, but plain SQL can break an FTS4 table. | An export whose schema an import would refuse has revision 3, and SQLite must only load that schema. Its computed indexes are then stale. |
| ops-51 | `ADD COLUMN active` turned the string `"active"` in an index into that column, without a rebuild. | [sql-105](sql-105-add-column-with-quoted-index-key.md). |

An export is still refused if `verify` reports one of its indexes, which `REINDEX` repairs. No statement is known to cause that.
Marking every export would avoid that, but every restored database would start with stale indexes.

## Tests

The scripts of this id.
