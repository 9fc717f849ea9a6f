# Regressions of the fixes of sql-50 to sql-55 (sql-60 to sql-63)

## Found by

The independent check of [those fixes](sql-50-stale-index-check.md). No release had these bugs.

## Symptom, cause and fix

| Id | Symptom and cause | Fix | Cost |
|---|---|---|---|
| sql-60 | A request committed an `INSERT` twice. Its first execution had a conflict and stopped for a stale index. The second committed and then timed out, and the first one's stop caused a third. | The fix of sql-52 is reverted: only a stateless read stops for a rebuild. Both restarts go through `RestartProgram`, which refuses a program that has committed or streamed. | sql-52 is open again, and so is sql-24 with `BEGIN` and the query in one request. |
| sql-61 | `verify` and import rejected a valid index on `coalesce(total, 0)`. `INSERT` passes a whole value of a generated `REAL` column to it as an integer. Import also rejected files of SQLite 3.40.1 with `DEFAULT 1e15` in an added column without a type. | In a table with either kind of column, 5 and 5.0 are equal again. | In such a table, sql-51 remains (open as sql-47): an index from a redefined function can give a value the other numeric type. |
| sql-62 | A cursor with several statements waited for the rebuild, and so for an open write transaction, although it used no index. | Only a replica stops a program that merely may need a stale index. | On the primary, a later statement of that cursor can scan, and `foreign_key_check` can fail. |
| sql-63 | A replica waited without a deadline for a primary that had lost its store. | It abandons the forward at `request_timeout` unless results have arrived, and then scans for a minute. | A slower query runs twice, and `foreign_key_check` fails on that replica for that minute. |

## Tests

The scripts of these ids, and of [sql-47](sql-47-index-value-differs-from-row.md). SQLite 3.40.1 reads `DEFAULT 1e15` as an integer and 3.53 as a `REAL`, so such a file shows sql-47 too.
