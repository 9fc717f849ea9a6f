# An index had another value than its row (sql-47, sql-90 to sql-93)

## Found by

The independent check of the index fixes found sql-47, and the leads to sql-90 and sql-93. Random schemas, whose indexed queries were compared with scans, found the rest.

## Symptom, cause and fix

In each case a query answered differently with and without an index. The causes of sql-90 to sql-93 are in SQLite's own code.

| Id | Cause | Fix | Cost |
|---|---|---|---|
| sql-47 | The comparison treated 5 and 5.0 as equal in some tables, because SQLite stores either. Queries read that value from the index, in new databases too. | The exception covers only the keys that use such a column, and queries compute those from the row. | Such an index does not cover its expression. |
| sql-47 | SQLite 3.40 indexes `DEFAULT 5.0` of an untyped column as 5. No plain index was compared. | An index on such a column is stale after an upgrade or an import, and the rebuild compares its types. | Imports store the new function revision 4. |
| sql-90 | A write computed entries from its registers, whose values have a JSON subtype or another numeric form than the stored row. `verify` failed too. | Index expressions, partial conditions and virtual columns get the values as they are stored. | Two instructions for each column that they use. |
| sql-91 | An `UPDATE` computed every `STORED` column again, but maintained its indexes only if an input changed. A JSON input, or another build's function, then gave a new value. | Open: the [fix was undone](bug-sql-102-regressions-of-index-fixes.md). | None. |
| sql-92 | A virtual column, or an aggregate's argument under `GROUP BY`, that was read from an index lacked its JSON subtype. | It is computed if it is the argument of a JSON function. | Such a query reads the row. |
| sql-93 | In a UTF-16 database, functions read a bound or default BLOB as UTF-8, and a stored one as UTF-16. A search missed the row. | As for sql-90, and defaults get the database's encoding. | None. |

Before the fixes, 676 of 9,000 random scripts in the three encodings gave a wrong answer or failed `integrity_check`. With them, including that of sql-91, none of 90,000 did.
The rebuild after an upgrade corrects the entries that earlier releases wrote. An import refuses a file with the wrong entries of sql-90 or sql-93.

## Not covered

A plain index on a `STORED` column is not compared, so one that sql-91 has damaged needs `REINDEX`. `integrity_check` reports it.

A virtual column also lost its subtype under `GROUP BY`: see [sql-95](bug-sql-95-group-by-loses-subtype.md).

## Tests

The scripts of these ids, and `tests/sql/index_values_test.cc`.
