# Transaction boundaries and `last_insert_rowid()` (sql-76 to sql-78)

## Found by

The independent check of SQL, which compared random histories with native SQLite, left these leads.

## Symptom, cause and fix

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| sql-76 | After `SAVEPOINT step-1` failed, the request's next statements committed alone, despite its `ROLLBACK`. So they did after a `BEGIN` with a NUL character. | Only a `BEGIN` that reached the statement loop counted as the failed start of a transaction. | Every failed `BEGIN` or `SAVEPOINT` outside a transaction counts. |
| sql-77 | `COMMIT TRANSACTION name` did not end the refusals after a failed `BEGIN`. A guarded step and the shell also missed such a `COMMIT` or `ROLLBACK`. | They used the class of statements that are certain to parse. | They share the test of the transaction tracker. |
| sql-78 | In a transaction that had written to an FTS3 or FTS4 table, `last_insert_rowid()` became 0, and an `INSERT` could store that. | At a savepoint, including that of a statement, SQLite's module flushes with an `INSERT` of its own. Native SQLite has the bug too. | The flush restores the value. |

## Cost and limits

`RELEASE` does not end the refusals after a failed `SAVEPOINT`, whose name may not parse. They end with the request at the latest.
A transaction that was lost with its connection still needs a `ROLLBACK` without a name, which any node can answer without SQLite.

## Leads that were no bugs of wakedb

| Difference | Explanation |
|---|---|
| `changes()` was 0 after `SQLITE_BUSY_SNAPSHOT`. | SQLite does the same. The checker had skipped the failed write. |
| `last_insert_rowid()` changed at `VACUUM`. | A native replay of the history gives the same value. |
| `changes()` differed after a full-text flush. | As in SQLite, it counts the flush's own write. The flush can come at another statement. |
| `fts4aux` had more rows. | It omits buffered terms. Setting `case_sensitive_like` flushes them in wakedb, so its answer was complete. |
| `LIKE` matched fewer rows. | Native SQLite ignores `case_sensitive_like` while an R\*Tree has an open blob handle. |

## Tests

The scripts of these ids, and `tests/sql/aborted_transaction_test.cc`.
