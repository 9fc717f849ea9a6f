# Wrong answers and regressions of the stale index rules (sql-50 to sql-55)

## Found by

The independent check of the fixes of sql-31 to sql-37. A review of SQLite's uses of a primary key found the automatic index.

## Symptom, cause and fix

| Id | Symptom and cause | Fix | Cost |
|---|---|---|---|
| sql-51 | `floor(price) / 2` gave 2 through an imported index, and 2.5 without it. The comparison hashed 5 and 5.0 alike. | They are alike only in a column where SQLite itself stores either. | Import refuses such an index. |
| sql-53 | `RIGHT JOIN` repeated a row of a stale `WITHOUT ROWID` table, because it searches for each row by its key. An automatic index merged rows with equal keys. | The join waits for the rebuild or fails. Such a table gets no automatic index. | Until the check, the join also fails for a valid table in a transaction that an earlier request opened. |
| sql-54 | An upgraded replica of a 0.2.0 primary timed out in cursors and failed `foreign_key_check`. It forwarded only after 50 time slices, and 0.2.0 rebuilds nothing. | It forwards at the first need of a stale index, or before a request with several statements streams. It sends the read itself, not by a redirect, so it can still scan after a failure. The empty write of sql-33 is gone. | A round trip for each such read. If the primary is down, a read first waits for that attempt to fail: one read a minute, once the subscription has ended. |
| sql-50 | The comparison of six 36 MB documents got `SQLITE_NOMEM`, because the JSON functions cache four documents for each statement. That stopped inserts into all computed unique indexes. | The comparison, `REINDEX` and `CREATE INDEX` clear the cache for each row. The header has a 24-bit Bloom filter of the failed tables' names. | Such a table cannot be renamed. Another table matches about 1 time in 15,000 after one failure, and 1 in 27 after three. |
| sql-52 | `foreign_key_check` failed in a request with a session PRAGMA or a write. Only stateless reads waited for the rebuild. | Any request waits and starts again, unless it has committed, streamed, or started on a bound connection. | It still fails after a committed `DROP INDEX` in the same request. |
| sql-55 | `VACUUM` merged the entries of duplicate keys, because the rule for them covered only the main schema. | It covers the copy too. | None. |

The fix of sql-52 also covers sql-24 if `BEGIN` and the query share a request. Its script now sends them separately, and still fails.

The fix of sql-52 was [reverted](sql-60-restart-commits-twice.md).

## What failed

- For sql-53, a `BINARY` collation for the join's set of matched rows made the result worse. The search by key was the cause.
- For sql-51, converting only REAL columns made `verify` reject 4 of 3,000 valid random schemas. For a virtual column `g AS (+price)` without a type,
  SQLite's `CREATE INDEX` stores 5 and its `INSERT` stores 5.0. Converting in place also broke the check of the order for integers near 2^63.

## UTF-16

Some random UTF-16 databases with expression indexes fail `integrity_check` after plain writes. An unpatched native build of the same SQLite sources
gave the same `integrity_check` output for each of 6,500 random scripts. It reported errors for 504 of them, 3 of those in UTF-8. The cause is thus in SQLite: [sql-93](sql-93-utf16-index-reads-blob-as-utf8.md).

## Tests

The scripts of these ids, and `tests/sql/stale_indexes_test.cc`.
