# Independent attempt to break isolation

The subject is rules A4, A7 and A8, and concurrent transactions on replicas ([design](interactive-transactions.md)). The tester wrote none of that code.
It found one leak and one stale read, both fixed, and five faults that only cost retries or time. It found no lost write and no commit that was not serializable.

## Method

1. Read the code for state that an early response leaves behind, and for inputs that a replay does not compare.
2. **Differential cases.** Run 33 transactions twice, with and without an earlier commit whose log PUT is held. Every response that is not held must be equal in both runs.
3. **Irregular use.** 24 concurrent transactions on a primary and 16 on replicas: PRAGMAs, temporary tables, conditions, aborts, read-only tokens, `VACUUM`, a 60 MB write, a reused baton,
   a deleted and recreated database, and a restart of the primary. 20 more provoke a conflict through `@libsql/client`, `libsql`, `@tursodatabase/serverless`, Kysely, Knex and `@wakedb/client`.
4. **A new checker**, `tests/regressions/transactions/results-match-serial-sqlite.slow.js`. It shares no checking code with the simulation or the history checker.

The checker's clients run random transactions over pipelines, cursors and WebSockets, through every node. They use savepoints, sequences, stored SQL, triggers, deferred foreign keys, upserts,
`AUTOINCREMENT`, explicit rowids, `WITHOUT ROWID`, FTS5, R\*Tree, random values, times, failing statements and schema changes. The log's PUTs are held for 400 ms, and then the primary is killed or paused.
Each commit appends a row that gives its position, so a local SQLite 3.45 can repeat the surviving history. **Every response**, also of a transaction that never commits, must hold in the state that its token names.
That exposes a leak without knowing which commits were lost. The oracle adopts the reported random values. It adopts rowids too, except for the commits of a database with only locking transactions.

| Planted fault | Violations in a run with one takeover |
|---|---|
| The upgrade ignores a different result | 2 (the first ends a database's check) |
| The shadow ignores a different result | 22 |
| The shadow accepts any rowid | 12 |

## Counts

81 complete runs on builds from 9a3990c8 to 9b64e16f had 321 takeovers, 172,149 acknowledged commits and 612,201 checked responses, and no violation. 4,696 more `COMMIT`s got no answer and were lost.
Five runs had a node of 0.3.0, most had a replica in a second region, and two had pauses longer than `idle_timeout`.

One other run is unexplained. After its second `SIGSTOP` of a primary, the database did not answer through the other node for 120 s. Its logs were not kept.
The next 233 pauses, four runs with that seed among them, did not repeat it. No answer was wrong, but a crash of that node is not ruled out.

## Finds

| Find | How | State |
|---|---|---|
| [An abort reveals an unconfirmed commit](bugs/transaction-01-abort-reveals-lost-commit.md) | Reading, then a differential case | Fixed |
| A replica counted its snapshot as fresh when the request arrived. After a read with a bound of 60 s, one with 30 ms missed a write that was 80 ms old. | Reading, then two regions | Fixed before 6b7ae313 |
| An early response's token could be newer than the transaction's state, if the log confirmed later commits during the check | Reading; not reproduced | Fixed, without a test |
| [A retry on the same stream takes the lock](bugs/transaction-02-retry-after-conflict-takes-lock.md) | Reading | Fixed later |
| [A transaction without a write can conflict](bugs/transaction-03-commit-without-write-conflicts.md) | Irregular use | Fixed later |
| [A primary's first inserts can conflict](bugs/transaction-04-first-insert-after-wake-conflicts.md) | 24 clients that only insert | Fixed later |
| [Changing SQL text starves](bugs/transaction-05-changing-text-starves.md) | Reading | Fixed later |
| [`libsql` hides a conflict](bugs/transaction-06-libsql-hides-conflict.md) | Drivers | Fixed later |

The random transactions found none of these. They would not have found the leak either, because none of their statements aborts a transaction.

These follow from the design:

- **A slow client can delay others.** One that paused for 3 s and starved got the lock, and a transaction with the same SQL on another row took 3.2 s. A `COMMIT` after 5 s of queries delayed another writer for 4.1 s.
- **A gap in the rowids depends on unconfirmed commits.** A7 permits that for allocated rowids. It also happens if a commit explicitly inserts the last rowid that the primary once allocated: the next one
  was 102, and 2 without that commit. A client cannot tell this from 100 lost inserts, so it was left.
- **Memory is bounded.** With a limit of 1 GiB, 11 transactions with 40 MB of private writes each stayed open, 19 more got 429, and a writer succeeded. After 4,000 requests a transaction had taken the lock.

## Drizzle and Prisma

The transaction of targets T1 and T2 through each query builder (Prisma 7), with one client object per user in two or four threads. `wakedb dev`, profile `s3`, two threads per node, 120 ms between the regions, 6 s per case.
The machine had a load of 53 to 85 on 32 cores, so these are lower bounds. Each cell is the range of three runs, in transactions per second.

| | Locking, 10 users | Locking, 100 | Concurrent, 100 | Concurrent, 100 distant |
|---|---|---|---|---|
| Target | | 500 | 1,500 | 300 |
| Drizzle | 88 to 103 | 87 to 103 | 432 to 558 | 211 to 250 |
| Prisma | 87 to 106 | 74 to 93 | 195 to 339 | 158 to 248 |

All targets were missed. In every run the stored orders were exactly the acknowledged ones, the stock matched them, and there was no conflict or error. With 20 hot rows that each transaction reads and then writes, no update was lost.

In the locking mode the driver sets the rate. No response of a further Drizzle run was held, but `@libsql/client` took about 1 ms per request, and the lock is held across all of them. Plain `node:http` reached 529 a second in that run.
