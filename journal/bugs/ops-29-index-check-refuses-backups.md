# The check of computed indexes refused valid exports (ops-29, ops-30)

## Found by

The independent check of the operator's tools.

## Symptom

An import and `verify` failed for a table with a `NOCASE` index and an unindexed virtual column that fails for one row, and for a table named
`pragma_index_list`. With an index larger than the cache, the import made 30 serial GETs a second until its timeout.

## Cause

The [check](ops-09-stale-indexes.md) was `integrity_check` of the table, which tests much more than the index, and looks each row up in it.

## Fix

`index_comparison.c` generates a program that sorts the entries of the table's rows, as `REINDEX` does, and compares them with a scan of the index.
That shows content, order and uniqueness with sequential reads. Each index has its own `write_statement_timeout`. The file of 321 MB takes 12 s; 0.2.0, without a check, 5 s.

A sibling: the export of a database whose indexes were still stale, or had duplicate keys, was refused too. It now carries revision 3, with which
an import skips the check and keeps them stale.

The first version also sorted the rows of a `WITHOUT ROWID` table. That ran out of memory for large rows (sql-27), and missed the default of an added
column (sql-28). Only the order of such a table's keys is checked now.

SQL alone cannot read an index's own entries, and a hash of the entries would not show their order.

## Tests

Both scripts `ops-29`, `ops-30`, `sql-27`, `sql-28`, and in `SchemaCheckTest`, `ComparesComputedIndexesWithTheirTables` and `ChecksOnlyWhatAnIndexNeeds`.

## Cost and limits

The check needs temporary space for one index. It no longer notices other damage of those tables, which it never did for the rest.
