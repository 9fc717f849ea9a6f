# Transactions that SQLite rolls back by itself

## Problem

`@libsql/client` 0.18 speaks Hrana 2, which has no `is_autocommit` condition, and sends the statements of `client.transaction()` without
waiting for earlier ones. Of an insert, a statement that makes SQLite roll back, and a second insert, the second insert autocommitted.
`tests/e2e/aborted_transactions.test.js` shows it with four causes, three drivers and both transports.

## Options

| Option | Outcome |
|---|---|
| List the error codes that roll back | Rejected: `SQLITE_FULL` rolls back the statement or the transaction depending on whether the statement has a journal. Comparing `sqlite3_get_autocommit()` before and after each statement covers every cause. |
| Close the stream | Safe, but the driver's `ROLLBACK` fails, and Drizzle and Kysely then throw that error instead of the cause. |
| Silently `BEGIN` again and refuse only the `COMMIT` | Later reads would succeed without the transaction's own writes, which is a wrong result, and later writes would take the write lock for nothing. |
| An aborted state, as in PostgreSQL | Chosen. It holds no lock and no snapshot. |

The state lives in the connection, which stays bound to its stream as in any transaction. Putting it in `PortableState` would have
changed a peer message during a rolling upgrade.

## What is "autocommit" in an aborted transaction?

The first guess was one answer for both of Hrana's uses. Neither value works:

- True: a driver that caches `get_autocommit`, such as `@tursodatabase/serverless`, concludes that there is nothing to roll back, and
  its stream stays aborted forever.
- False: steps that a Hrana 3 driver guards with `not is_autocommit` fail instead of being skipped, which changes the error that it reports.

So `get_autocommit` is false and the condition is true, except on a `COMMIT` or `ROLLBACK` step, which must run to end the state.

## Does a failed COMMIT end it?

Some callers treat a failed `COMMIT` as final and reuse the stream; others send `ROLLBACK` next. So it ends the state, and one `ROLLBACK`
directly after it still succeeds.
