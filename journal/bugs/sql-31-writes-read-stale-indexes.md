# Statements read stale indexes without the planner (sql-31 to sql-35, sql-37)

## Found by

The independent check of the index fixes. A review of SQLite's other uses of an index found the last three rows of the table.

## Symptom and fix

The cause of most: only the query planner ignored a stale or unbuilt index. Now no result depends on its entries.

| Id | Symptom | Fix |
|---|---|---|
| sql-32 | `INSERT ... SELECT *` copied an unbuilt index to a temporary one, which missed rows. | It computes the entries. |
| sql-34 | An unbuilt unique index accepted duplicates. | A third header flag records the failure, and a constraint that must search such an index fails. This replaces the refusal of all writes at the size limit. |
| sql-34, sql-35 | `DELETE` scanned the index for each missing entry, or reported corruption. | It ignores a missing entry of any stale index. |
| sql-31 | `DROP TABLE` skipped the rebuild, deleted the rows and reported corruption. | Only `DROP INDEX` skips it. |
| sql-33 | A replica requested the rebuild only by forwarding a read, which a streaming cursor prevents. | Any read that needs the index sends the primary an empty write, at most one in 10 s. |
| sql-37 | The comparison sorted the entries, and SQLite's merge holds one entry of every run: 200 of 2 MB failed `verify` and import. | It checks the order, and compares 64-bit sums of the entries' hashes. |
| | A failure that the header recorded was not logged. | `index_rebuild_failed` names the index. |
| | Foreign keys and `foreign_key_check` searched a stale parent index. | They fail, and the latter starts the rebuild. |
| | `DELETE` missed rows of a `WITHOUT ROWID` table that could not be sorted. | It fails. |
| | `VACUUM` inserts the rows of such a table by their keys, which can be equal. | It fails. |

## Tests

The scripts of these ids, and `tests/sql/stale_indexes_test.cc`.

## Cost

The header cannot name the failed index, so one unbuilt unique index stops inserts into every computed unique index of its database until `REINDEX`.
A replica's read can wake the primary. A row for which an index's expression fails cannot be deleted before the index is dropped.

[sql-50 and sql-54](sql-50-stale-index-check.md) have since limited the first cost to one table, and replaced the fix of sql-33.
