# Page misses without the write lock

Figures are single runs on KVM guests with 8 AMD EPYC virtual cores, profile `s3` and 2 GB databases. The node had 4 or 5 of the cores.
The guests are noisy: local SQLite's rate of FTS5 updates ranged from 1,119 to 1,425 a second.

## The problem

`bench/run cold-writes` completed 26 FTS5 updates a second on an almost idle node. The roofline is the one writer's CPU time: local SQLite's 0.8 ms
per commit, times about 1.35 for the sandbox, plus 0.1 ms of encoding. That is about 850 a second, or 0.68 of the local rate.
One miss under the lock costs as much as 25 commits.

[The earlier design](commit-path.md#a-cold-working-set) ran queued transactions once on private connections, to fill the cache. Commit `530bebd` has it. Its weaknesses were:

- It was off while the database was over its CPU share, which FTS5's merges cause.
- The queue kept its order, so the lock waited for the first transaction's prefetch. A warm write waited behind a cold one.
- Each prefetch opened a connection, and ran FTS5's commit on a state that the real execution would never see.

## Options

1. *Prefetch before entering the queue, inside `BEGIN` and `ROLLBACK`.* It needs a rewritten program, and a miss that it did not predict still blocks everyone. Not built.
2. *Validate the read set and commit the optimistic execution.* Every transaction changes page 1, and most share the free list or the last leaf. Not built.
3. **Release the lock at the miss.** The transaction continues on its snapshot. At SQLite's `EXCLUSIVE` lock it takes the write lock again, if no commit came in between.
   Otherwise it gets `SQLITE_BUSY_SNAPSHOT`, SQLite rolls back in its usual way, and the request runs once more, now keeping the lock.
   A lone writer executes once, and the connection returns to the pool in both cases.

While at least one execution in 8 misses, new ones start without the lock on their own workers. The queue then runs only second executions, on one connection.
SQLite takes `EXCLUSIVE` only after FTS5 has flushed and merged, so a hook takes it earlier, and runahead skips the commit of a probable conflict.
Without those two, every waiting transaction would repeat the same merge. They were not measured separately.

## Each change

| Added | FTS5 updates/s | Of local |
|---|---|---|
| Nothing | 26 | 0.02 |
| Release of the lock | 38 | 0.03 |
| Read-ahead after blocking misses, and a prefetch of free pages | 369 | 0.30 |
| (The same with `isolate_tenants = false`) | 566 | 0.48 |
| The queue of an isolated database stays on one low-priority worker, which its other writes avoid. This run also had the new scheduler. | 769 | 0.59 |
| Final code, four other runs | 575–697 | 0.40–0.63 |
| The same for 20,000 updates instead of 10 s | 834 | 0.67 |

**The first guess was wrong.** The rows' misses were not the main cost for FTS5. A trace of the waits under the lock had 221 reads of leaves (6.7 s) and
13 reads of previous page images (0.4 s), all inside commits. The former were merges of old segments, one leaf at a time: runahead predicted none.
The latter were free pages, which SQLite overwrites unread but whose checksum the commit needs.

Releasing the lock does not help there, because the next transaction needs the same page. So a database counts its recent misses that other writers waited for.
From the third, a missing free page fetches its whole trunk's leaves. From the eighth, a miss starts the storage's growing read-ahead in that B-tree.
A ramp three times as fast, up to 16 instead of 9 MiB, gained nothing (587 to 698 a second in four runs). The queue's worker was then on a CPU 78% of the time.

A lone writer gets neither, so its merge of cold segments is still serial.

| Other loads | Before | After |
|---|---|---|
| 256 clients, uniform cold keys, commits/s (p50 / p99 ms). The second run also had layers of version 2. | 1,351 (178 / 554) | 3,372 (72 / 145) |
| 2,048 clients on one warm database, commits/s (p99 ms) | 11,171 (1,015) | 13,000 (507) |
| 500 databases, 1,670 commits/s, p50 / p99 ms | 51 / 234 | 48 / 96, 51 / 104 |
| 1,500 wakes with a write, with `prefetch_queued_writes` off and on, p50 / p99 ms | 136 / 234 | 136 / 245 |

## CPU of small commits and sleeps: no change

Three profiles showed nothing worth a redesign. On one warm database the largest item of the writer's thread was delta encoding, at 6%.
With 500 databases, encoding and checksums took 3% of the node's CPU time, publishing 2% and the rollback journal 0.6%. zstd took 27%, which the profile
could not divide between segments and the flushes that ran during it. In `cold-deploy`, at 10.7 ms per migration, the commit's encoding took 0.2%,
the release with its flush 1.2% and the wake packs 2.8%, each without its time in zstd. The kernel took 29% and libcrypto 23%.

A journal that refers to the snapshot instead of copying pages would save about a tenth of a bulk update, mostly disk writes. It was not built.
