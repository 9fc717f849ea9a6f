# drizzle-kit push with the dialect sqlite dropped concurrent writes (client-78)

- **Found by:** the independent check of the clients.
- **Symptom:** A push that rebuilt an unreferenced table exited with 0, and 7 of 244 acknowledged rows were missing.
- **Cause:** With that dialect, the tool sends `INSERT ... SELECT`, `DROP TABLE` and `RENAME` as separate autocommit requests. It means to send `BEGIN`, but tests its flag with `??`.
- **Fix:** `SelectDropMode` compares the table with its copy under the write lock, and refuses the `DROP TABLE` if they differ
  ([options](../schema-migrations.md#rebuilds-without-a-transaction)).
- **Tests:** `drivers/drizzle-push-keeps-concurrent-writes.js` and `RebuildGuardTest`.
- **Cost and limits:** Such a `DROP TABLE` sorts both tables. Queries between it and the `RENAME` fail with "no such table".

## Other rebuilds: an attempt that failed (open)

Four clients inserted rows during five rebuilds of a table of 50,000 rows, for each row of this table. The prototype also compared the copies `new_NAME` and `NAME_new`, for every session.

| Rebuild without a transaction | Acknowledged rows lost | With the prototype |
|---|---|---|
| `new_t`, one batch of the shell | 0 of 270, because that batch holds the write lock. Nothing promises it. | 0 |
| `new_t`, `executeMultiple()` | 20 of 234 | 5 of 5 refused |
| `new_t`, four requests on one stream | 24 of 267 | 5 of 5 refused |
| `new_t` or `t_new`, four streams | 40 of 458 | 10 of 10 refused |
| `t2`, four streams | Not run | 22 of 351 lost |

On an idle database, the prototype refused four of five correct rebuilds: those that scaled a column, replaced NULLs, filtered rows and removed duplicates. Each then left its copy behind.
It was reverted. The two tables at the `DROP TABLE` are the same after a deliberate filter as after a concurrent insert, so no comparison of them is right for hand-written copies.
Only the history tells them apart: whether the table was written after the statement that read it. A primary records neither which tables a commit wrote nor which statement was a copy, and would lose that at a takeover.
Each statement also has exactly SQLite's effect, in a serial order. A transaction, `client.migrate()`, `wakedb shell --migration` and a migrate job are not affected.

The comparison itself was checked on 1,500 seeded pairs of 7 declared types and 16 values, against a second copy that was made after the write. It missed no difference.
It refused 10 current copies, all of which rounded an integer above 2^53 to a `REAL`.
