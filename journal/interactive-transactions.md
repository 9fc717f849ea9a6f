# Interactive transactions

## The problem

ORMs send a transaction one statement at a time. A database completed 18 such transactions a second with any number of clients, and 1.8 from 120 ms away.
Rule A4 held the first response until the previous commit was durable, and the transaction held the write lock meanwhile. The targets were 500 a second
in the default mode (T1), and 1,500 near and 300 far in a mode without the lock (T2).

## The default mode: which responses must wait

| Option | Verdict |
|---|---|
| Compare the pages that a statement read with those of the unconfirmed commits | Not built. Every commit changes page 1, and inserts share the last leaf. |
| Track the rows and key ranges that statements read and commits change | Not built. It needs a hook in every cursor operation, and one missed hook leaks a lost value. It would also hold `SELECT price` after an update of `stock` in that row. |
| **Execute again on the confirmed state, and compare the results** | Built. It is right by construction: the client gets the bytes of an execution that saw only durable data. |

The second execution runs under the lock. Its cost by itself was not measured. Decisions within it:

- **One LSN.** The shadow repeats the whole transaction whenever the confirmed LSN has advanced. Keeping its first snapshot would save those repetitions, but needs special cases for tokens and
  staleness bounds. The model fails without either half (`NO_A7_ALL_RESULTS`, `NO_A7_NEWEST_STATE`).
- **Statistics.** `rows_read` differs between states without any other difference, so it is not compared. The client gets the shadow's results instead, and the session's counters must be equal.
- **Times and random values** are recorded at the host's boundary. SQLite's generator is seeded again for each recorded request, and once more afterwards: two pooled connections would otherwise
  continue the same sequence and generate equal UUIDs. Safety never depends on the recording. A wrong input can only cause a difference.
- **Rowids.** The head's next rowid is above the confirmed state's. The shadow accepts it if the primary allocated all rowids in between, which it tracks as runs per table.
  An explicit rowid starts a new run, and so is a dependency. Writers report rowids only after the epoch's first interactive transaction, or with `AUTOINCREMENT`, so other bulk inserts make no extra call.

## The concurrent mode

It uses the same recording. The one new operation is the *upgrade*: take the lock, repeat the requests, compare, and run the next request as in a locking transaction. `COMMIT` is only its most common cause.
A schema change, a record over 1 MiB and starvation use it too, so none of them needs an error or a code path of its own.

- **Recording requests, not statements.** Recording inside `StatementRunner` would handle any script, but could not move a transaction to another node. Requests that are not of the usual shape take the lock instead.
- **Reservations.** The first design had one high-water mark per table. It would have shown one transaction's uncommitted explicit rowid to the next. With runs, a reservation is the first unallocated rowid from
  SQLite's own choice on, and depends on no distant value. A table without open reservations gets exactly SQLite's rowids.
- **Starvation.** A retry arrives on a new stream, so nothing identifies it. A count of conflicts per statement would lock at once on any hot key, and drop the whole database to 18 a second. Resetting it on each success would
  let near clients starve far ones that send the same SQL. So losses are counted per class of duration, and only an equally slow success resets them.

## On a replica

The same class runs a transaction on a replica's snapshot. When it cannot continue, the replica returns the record to the session's node, which sends it to the primary with the request. That is an ordinary
write request, so it survives a takeover. The primary continues without the lock unless the request needs an upgrade.

| Rowids for a replica | Verdict |
|---|---|
| A call of the primary per insert | Not built: two more round trips in the benchmark's transaction. |
| **Blocks, requested ahead of use** | Built. A block has twice the recent demand and is used for 2 s, so up to half of the rowids are gaps. |

A replica's transaction waits for missing pages, for up to 2 s each, where a read would be forwarded: each forwarded statement costs the same round trip as a miss.

## Measurements

`SIZE=10MB bench/run transactions --seconds 3`, one node on 4 cores, profile `s3`, on a machine that was also compiling. Single runs. Each cell is transactions per second and p50 in ms.

| Clients | 1 | 10 | 100 | 500 |
|---|---|---|---|---|
| Locking | 22; 39 | 186; 51 | 836; 117 | 797; 612 |
| Concurrent | 20; 43 | 196; 50 | 1,531; 60 | 5,540; 83 |
| Concurrent, 120 ms away | 3.6; 274 | 33; 288 | 322; 304 | 1,427; 341 |
| The same with a bound of 1 s | 5.7; 170 | | 485; 201 | |

The locking mode is bounded by five round trips and nine executions under the lock, 1.2 ms here. The concurrent mode is bounded by clients divided by the commit latency until the write queue saturates.

Other workloads, at 100 clients. `--read-stock` reads the value that the transaction then writes.

| Options | Locking | Concurrent | Its conflicts per commit |
|---|---|---|---|
| `--key-skew 0.99` | 634; 157 | 1,536; 63 | 0 |
| `--read-stock` | 389; 243 | 1,510; 60 | 0.07 |
| Both | 101; 830 | 111; 700 | 0.46 |
| `--client-rtt-ms 1` | 150; 654 | 1,547; 59 | 0 |
| `--cold --products 300000` | 552; 171 | 1,414; 65 | 0 |
| `--begin DEFERRED` | 955; 102 | | |

With both options, the hottest key has 13% of the transactions and changes once per commit latency, which bounds either mode. In the concurrent mode an unrelated write then takes 428 ms instead of 41,
probably because the rule against starvation keeps giving the lock to transactions that wait for a commit. A queue per contended request, instead of the database's lock, was not tried.

Batches and reads show no change beyond the noise in three alternating runs against f8d5241, though other changes lie between the two builds: 0.59 to 0.64 cores for 2,900 commits a second before and 0.60 to 0.63 after,
and 29,100 to 31,700 reads per core before and 27,900 to 31,800 after.

With real ORMs, one Node.js process is the limit. Its 100 clients get 219 a second with Drizzle (locking) and 140 from 120 ms away (concurrent). With Prisma 7.11 they get 108 locking, 171 concurrent and 141 from there,
at 1.0 to 1.2 busy cores in the client. No transaction failed. Prisma's adapter runs one transaction at a time per `PrismaClient`, so each of those clients had its own.

## Drizzle and Prisma in several processes

`bench/run orm` runs the transaction through each query builder, with one client object per user, and checks the stored orders. The node had 2 cores and the clients 5, beside other work on the machine.
The versions were Node.js 20, Drizzle 0.45, Prisma 7.11 and `@libsql/client` 0.18. Each run measured 5 s after a warm-up of 5 s, or of 20 s where marked. No run had a conflict or an error.
Cells are transactions per second with 100 users, and then the CPU time of a transaction in the clients and in the nodes, in ms.

| | Locking, 1 process (target 500) | Concurrent, 5 processes (1,500) | Concurrent, 120 ms away (300) |
|---|---|---|---|
| Drizzle, WebSocket | 409, 459, 463, 515; 1.3–1.5; 1.1–1.3 | **1,559**; 1.1; 0.5 | **322**; 1.6; 1.3 |
| Drizzle, HTTP | 99; 11; 3.0 | 507; 9.6; 1.2 | 284; 15; 2.0 |
| The same after 20 s | 166; 6.2; 1.8 | | **315**; 7.2; 1.6 |
| Prisma, WebSocket | 217; 4.5; 1.8 | 843; 5.0; 0.9 | **319**; 8.6; 1.8 |
| Prisma, HTTP | 60 in 2 processes; 26; 4.2 | 193; 26; 2.2 | |

With 10 users, Drizzle over WebSocket had a locking p50 of 58 ms. With 200, it reached 2,526 concurrent transactions a second.

- **The concurrent mode is limited by the clients.** The three runs below the target in its column used 4.2 to 5 of their 5 cores, while the node used under 0.8. More processes would raise them.
- **Over HTTP the cost is Node's `fetch()`.** Against an empty server it takes 1.0 ms of CPU time per request, and 2.5 ms during its first 2,500. A transaction has five requests.
- **More processes cannot help the locking mode.** The lock is held while the client computes, so the rate is at most one over the client's time between its requests. That is under 250 a second for Prisma, or for `fetch()`, whatever the server does.
  The node's share was 1.5 ms in a profile with the benchmark client. All nine executions took 0.3 ms of that, and the kernel 0.6, mostly to wake idle threads in a virtual machine.

## What failed

- The first build passed every simulated test and failed nearly all real transactions with a statement timeout. It seeded the generator before the request's timeout had started, and only real timer ticks enforce that.
- Five tests used `BEGIN CONCURRENT` as their example of a `BEGIN` that does not parse. They now use `BEGIN UNKNOWN`.
- The simulation found that a replica's shared block could start after one open transaction's explicit rowid, and then gave that value to others (2 of 300 seeds). A block now serves a transaction whose own
  choice is higher only if a confirmed commit has a rowid of its run.
- A review found that a replica's transaction counted its snapshot as fresh at the request's arrival, although a bound had admitted an older one. A later statement with a lower bound then read stale data.
  The simulation had used one bound per transaction, and now draws one per request.
- The limit on a wait for a page lowered the statement's deadline, so it was reported as the statement's timeout (15 of 300 seeds).
