# Statements failed around the rebuild of stale indexes (sql-24, sql-52)

## Found by

The independent checks of [sql-17](sql-17-stale-indexes-after-upgrade.md) and of [sql-31](sql-50-stale-index-check.md).

## Symptom, cause and fix

| Id | Symptom and cause | Fix | Cost |
|---|---|---|---|
| sql-24 | The rebuild's commit failed a deferred transaction with `SQLITE_BUSY_SNAPSHOT`. The transaction repeated its queries on the new snapshot, where the index returned the rows in another order than the scan. | A repeated query ignores the indexes that were stale in its first run. | It scans again, under the write lock. |
| sql-52 | `foreign_key_check` failed wherever it could not wait for the rebuild of a parent index. | Open. A transient index of the parent's keys [was undone](sql-110-foreign-key-check-overwrites-cursor.md), like [the first fix](sql-60-restart-commits-twice.md). | None. |

Like any other commit, the rebuild still fails a deferred transaction whose reads cannot be repeated, such as a `PRAGMA` or `random()`.

## Tests

The scripts of these ids, and `tests/sql/stale_indexes_test.cc`.
