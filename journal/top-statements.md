# Top statements, and the usage of running work

## Problem

Only the operator could see the slow-query log. And usage was added at a program's end, so `db top` showed nothing for a database that had used a core for 20 minutes.

## Where to measure

| Option | Outcome |
|---|---|
| The node that encodes the results | It sees each execution once, but a failed step has no duration, and a running one has no event. Those are the statements that a tenant looks for. |
| A table in the awake database | It is gone after `idle_timeout`, before anyone asks. |
| The connection reports to its database's meter, which adds to one table per node | Chosen. The same reports, one per time slice, carry the CPU time and pages of usage. A repeated execution counts again, which the manual says. |

## What to record

`pipeline_benchmark`, one exclusive core, with the table in the CPU's cache:

| Execution | Cost |
|---|---|
| Recorded: redaction, a lock and a search | 551 ns |
| The same with 1 MiB of SQL, of which 16 KiB are scanned | 21 µs |
| The mean of 5 µs statements on a worker that is half busy | 12 ns |

Recording everything would cost a point read as much as decoding its request (534 ns), and more with thousands of databases, whose tables miss the cache.
A threshold would hide the cheap statement that runs a million times. So an execution under 10 ms is recorded with the probability duration / 10 ms, and weighted by its inverse.
Sampling alone would show a developer who tries five queries an empty list, so each worker also records 200 executions a second exactly. That choice depends only on the past, so the sums stay unbiased.

End to end, `bench/run reads --rate 30000` on 2 cores showed no difference beyond its noise. In alternating runs, the node served 19,900 and 24,200 reads per core before, and 24,300 and 21,500 after.

420,000 inserts of about 10 µs were estimated as 393,870. That is 1.3 standard errors, for a total of 4.4 s.

A database keeps 100 statements. Evicting the smallest total would never admit a frequent cheap statement among unique slow ones, so a new entry inherits the rank of the one that it replaces (Space-Saving).
Two periods of an hour let a statement leave the list after its index has been created.

The request calls every node, because a replica may have come and gone anywhere. That is why it has a rate limit.
