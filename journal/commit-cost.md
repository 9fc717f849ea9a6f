# The CPU time of a commit

All runs are single ones on a 32-core guest whose other cores were compiling. The same binary's speed changed by a third between runs, so only profiles and alternating runs are compared.

## One hot database: the warm-up's p99

`commits --databases 1 --rate 10500` on 4 cores had a p99 of 1,300 ms in its first 5 s, against 250 for release 0.3.0, in two of three runs.

**That figure is a threshold, not a slower path.** A database may have 3,600 waiting queries, which is 340 ms of this load. Past that, a request gets 429 and returns after 1 s, so the p99 jumps from under 400 ms to over 1,300.
The write queue's worker is 85 to 95% busy at this rate, in 0.3.0 too, so a backlog takes seconds to drain. Any stall decides the figure. The first guess, the disk cache's copies, was wrong: `cache_bytes = 0` changed nothing.

A trace of the executions that held the queue for over 2 ms showed the stall: 18 page misses in 3 s, 520 ms together, all in *second* executions, which kept the lock ([optimistic writes](optimistic-writes.md)).
They run on a newer state, so they probably split a leaf that the first execution had only read. A second execution now releases the lock too. The third keeps it, which bounds the work of a statement with random keys.

| Warm-up, alternating | p50 ms | p99 ms | Refusals |
|---|---|---|---|
| Release 0.3.0 | 1,183; 1,397 | 2,475; 2,693 | 2,557; 2,172 |
| 1b5a944d | 1,221; 1,059 | 2,634; 2,424 | 2,714; 3,340 |
| The second execution releases the lock | 929; 849 | 2,043; 1,699 | 1,163; 659 |
| Later: release 0.3.0 | 887; 996 | 2,357; 2,349 | 2,270; 2,384 |
| Later: also the changes below, without the zstd level | 623; 100 | 1,531; 684 | 1,179; 0 |

No build kept up on this busy machine, so the 250 ms were not reproduced. The p99 of the steady second that followed was 178 to 679 ms for the new builds and 123 to 671 for 0.3.0.
A closed loop of 1,024 clients on 200 MB reached 10,034, 10,756 and 10,591 commits a second, alternating with 10,985, 10,578 and 9,524 for 0.3.0. So the offered rate was this machine's capacity for both.
The queue's worker spends 30% of its time in SQLite, 18% on encoding and appending, and about 15% on the HTTP requests of its own connections.

## Many databases

The budget is 300 µs. `SIZE=200MB bench/run commits --databases 500 --rate 1667 --keys 16` on 2 cores took 660 to 750 µs per commit, and one hot database takes 160 to 190.

| Part of a profile of 658 µs | µs |
|---|---|
| The request outside SQLite: JSON 17, encoding and appending 51, the host's side of statements 60, routing and the response | 192 |
| SQLite | 82 |
| Sockets, and waking idle threads | 105 |
| Copying the forks' layers to the disk cache, which ends after some minutes | about 55 |
| zstd: 20 for log chunks, 23 for flushes | 48 |
| Publishing the commit | 26 |
| The log's PUTs, flushes without zstd, maintenance, allocation outside the parts above, and stacks that perf lost | 150 |

No function has more than 2%, apart from zstd, `memmove` and the kernel's thread switches. The same code is four times as fast on one database, so the excess is cache misses and the wake-ups of threads that are half idle.

| Change, each by its share of the profile | µs before | µs after | Kept |
|---|---|---|---|
| Find unchanged ranges of a page with `memcmp`. The compiler had made a rolled SSE2 loop. | 8.1 | 3.3 | Yes |
| Maintenance reads a stored tail size, instead of following five pointers per database | 9.9 | 5.7 | Yes |
| No Huffman table for chunks below 8 KiB. The log grows from 3,680 to 3,900 bytes per commit, repetitions included. | zstd 60 | 52 | Yes |
| Store a page's first change in the hash table, and prefetch a commit's buckets | 9.0 | 9.9 | No |

Together they gain 17 µs, which is less than the noise of the total. **The budget is missed.**

In the peak's mix (`peak --cached --scale 0.008` with 100 reads/s), 321 commits a second added 0.35 cores to the run with one, or 1,100 µs each. That includes the whole cost of the stream's 71 PUTs a second, which a region's node spreads over five times as many commits,
3 disk reads per commit, and the flushes of sleeps. In a profile of that run with its reads and wakes, 1,590 µs per commit, idle threads' wake-ups took 190, zstd 180, SQLite 180 and the thread of the disk's ring 120. The commits' p99 was 87 ms there, and 85 ms at `--scale 0.004` with all reads. With both cores saturated by reads it was 138.
