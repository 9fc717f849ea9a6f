# Migrations that deleted child rows

## Problem

Adding a default to a column of `shelf` with `drizzle-kit push`, dialect `sqlite`, emptied `book` and printed "Changes applied". The tool
sends `PRAGMA foreign_keys=OFF` and then rebuilds the table, but each statement has its own stream. The same happens when the PRAGMA
follows `BEGIN`. Dialect `turso` sends `ALTER COLUMN ... TO` instead, which was a syntax error. All four cases of
`tests/e2e/migrations.test.js` failed before the change.

## DROP TABLE

| Option | Outcome |
|---|---|
| Foreign keys off by default | Applications that rely on enforcement would silently lose it. |
| Carry the PRAGMA to other streams | It would turn off enforcement for unrelated requests. |
| Drop without running the actions | The migration would succeed, but a real drop would silently leave orphans. Later chosen where a current copy shows that it is [a rebuild](bugs/user-503-payload-migration-cannot-be-applied.md). |
| Run it, and roll back if `total_changes()` grew | The count does not say which table changed, and the refusal would cost the whole cascade. |
| Look for an affected row first | Chosen: one `LIMIT 1` query for each foreign key with an action. |

The query looks for any child row with a complete key instead of joining with the parent. A join would have to reproduce the affinity
and collation rules of foreign keys, and a mistake would lose rows; this form errs only by refusing when all child rows are orphans.

`PRAGMA foreign_keys=ON` inside a transaction does not count as consent: Drizzle's scripts contain it after a rebuild, where the next
rebuild can follow. An ineffective `OFF` withdraws an earlier `ON`. The consent is the entry `foreign_keys=1` among the session's
PRAGMAs, which the first release also accepts, so no message changed.

A self-referencing cascade compiles the table's own delete triggers, although the implicit `DELETE` itself fires none. That case is refused too.

## Rebuilds without a transaction

The same dialect loses the writes between its `INSERT INTO __new_NAME ... SELECT` and its `DROP TABLE NAME` (client-78).

| Option | Outcome |
|---|---|
| Refuse every autocommit `DROP TABLE NAME` while `__new_NAME` exists | It breaks each push to an idle database, which is correct today. |
| Compare row counts | It misses updates, and an insert beside a delete. |
| Record the LSN of the copy | The two statements share no session, and a write to another table would cause a refusal. |
| Compare the rows | Chosen: `GROUP BY` over both tables with a sign, which needs no key and counts duplicates. |

A join could apply the new column's affinity exactly, but is quadratic in duplicates. Instead, both sides of a column whose type has changed get an expression for that affinity.
The first version compared every such column as numbers, and so missed an update from `'1'` to `'001'` when `text` became `text(10)`.
An edited migration may convert values while it copies them. So the check applies neither in a transaction nor to a session that has changed a row, which has
probably made the copy itself. A converting copy from another stream is refused, with the advice to use a transaction.

## ALTER COLUMN

libSQL replaces the text in `sqlite_master` and nothing else. That has wrong results of its own: rows older than an `ADD COLUMN` take the
new default, `IS NULL` is folded to false under a `NOT NULL` that rows violate, and a new type or collation leaves indexes in the old order.

Times are for 1,000,000 rows (98 MB) without an index, from one run on a loaded machine, so only their ratios mean much.

| Option | Time | File size after | Outcome |
|---|---|---|---|
| Edit the text only | Not measured; independent of the rows | 98 MB | The wrong results above |
| Copy into a new table | 1,182 ms | 195 MB | Can exceed the size limit, and must recreate indexes and triggers |
| Edit the text, with `UPDATE t SET c = c` around it | 265 ms for `NOT NULL`, 251 ms for a default, 1,155 ms for a type | 98 MB | Chosen. SQLite does not write unchanged cells, so the first two logged under 500 bytes each. |

Loading a schema skips checks that `CREATE TABLE` makes, such as those for unknown functions. Creating a scratch table under another name
would reject `CHECK (t.a > 0)`. So a savepoint hides the table, runs the new statement under the real name, compares the keys and record
layout with the old ones, and rolls back.

The schema is reloaded by incrementing `schema_version`. `writable_schema = RESET` was avoided because a rollback must still drop the parsed
schema: another connection can commit a different one with the same version (`AlterColumnTest.RollbackDropsTheParsedSchema`).
