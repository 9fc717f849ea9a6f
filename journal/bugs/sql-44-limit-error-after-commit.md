# Wrong errors at the memory limit (sql-44, sql-45)

## Found by

The independent check of the core, with `max_connection_memory_bytes` at 1,500 KiB.

## Symptom, cause and fix

| Id | Symptom and cause | Fix |
|---|---|---|
| sql-44 | `VACUUM` committed and reported `SQLITE_NOMEM`. It commits before its last instruction, which checks for a refused allocation. Other writes commit after that check. | The host discards the write set of any failed statement that SQLite has committed, except after a constraint error, with which `OR FAIL` keeps its rows. |
| sql-45 | A request got 500 `INTERNAL` when the transfer of its session's PRAGMAs reached the limit. | It gets `LIMIT_EXCEEDED`, with the limit in the message. |

An error of the whole request after a commit was already `OUTCOME_UNKNOWN`.
The cost of the fix of sql-44 is that such a `VACUUM` loses its work.

## Tests

`VacuumCommitsOnlyIfItSucceeds` and `ReportsTheMemoryLimitInATransferOfPragmas` in `tests/sql/limits_test.cc`.
