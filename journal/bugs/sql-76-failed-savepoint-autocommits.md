# Statements autocommitted after a failed `SAVEPOINT` (sql-76)

## Found by

The independent check of SQL, which compared random histories with native SQLite, left these leads.

## Symptom, cause and fix

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| sql-76 | After `SAVEPOINT step-1` failed, the request's next statements committed alone, despite its `ROLLBACK`. So they did after a `BEGIN` with a NUL character. | Only a `BEGIN` that reached the statement loop counted as the failed start of a transaction. | Every failed `BEGIN` or `SAVEPOINT` outside a transaction counts. |

## Cost and limits

`RELEASE` does not end the refusals after a failed `SAVEPOINT`, whose name may not parse. They end with the request at the latest.

## Leads that were no bugs of wakedb

| Difference | Explanation |
|---|---|
| `changes()` was 0 after `SQLITE_BUSY_SNAPSHOT`. | SQLite does the same. The checker had skipped the failed write. |
| `last_insert_rowid()` changed at `VACUUM`. | A native replay of the history gives the same value. |
| `changes()` differed after a full-text flush. | As in SQLite, it counts the flush's own write. The flush can come at another statement. |
| `fts4aux` had more rows. | It omits buffered terms. Setting `case_sensitive_like` flushes them in wakedb, so its answer was complete. |
| `LIKE` matched fewer rows. | Native SQLite ignores `case_sensitive_like` while an R\*Tree has an open blob handle. |

## Tests

The script of this id, and `tests/sql/aborted_transaction_test.cc`.
