# An index had another value than its row (sql-47)

## Found by

The independent check of the index fixes.

## Symptom, cause and fix

A query answered differently with and without an index.

| Id | Cause | Fix | Cost |
|---|---|---|---|
| sql-47 | The comparison treated 5 and 5.0 as equal in some tables, because SQLite stores either. Queries read that value from the index, in new databases too. | The exception covers only the keys that use such a column, and queries compute those from the row. | Such an index does not cover its expression. |
| sql-47 | SQLite 3.40 indexes `DEFAULT 5.0` of an untyped column as 5. No plain index was compared. | An index on such a column is stale after an upgrade or an import, and the rebuild compares its types. | Imports store the new function revision 4. |

Before these fixes and the first ones of [sql-90](sql-90-index-entry-keeps-json-subtype.md), [sql-91](sql-91-update-changes-unrelated-stored-column.md), [sql-92](sql-92-indexed-virtual-column-loses-subtype.md) and [sql-93](sql-93-utf16-index-reads-blob-as-utf8.md),
676 of 9,000 random scripts in the three encodings gave a wrong answer or failed `integrity_check`. With them, none of 90,000 did.
The rebuild after an upgrade corrects the entries that earlier releases wrote.

The fix also kept an index from covering a virtual column such as `price * quantity`, which made a sum 10 times slower.
The index covers it again if arithmetic or a function call computes the value, whose type is then certain.

## Tests

The scripts of this id, and `tests/sql/index_values_test.cc`.
