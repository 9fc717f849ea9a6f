# The order and deadline of wakes

## Problem

A refusal costs a client at least a second, so refusing 1% of the wakes sets the p99. Four measurements showed refusals that the load did not justify:
the first seconds of W7, `s3-slow` at 75 wakes/s, the set-up of `replicas`, and overloaded storms whose earliest wakes were answered last.
A test's limit on the time to a refusal had also been raised from 510 to 1,550 ms.

All runs are on 4 cores of 8-core AMD EPYC VMs, with `shop` at 2 GB. **The CPU time of the same wake varied by a quarter between runs**, which matters most near capacity.

## Causes

Metrics sampled twice a second, and the latency of each wake in the simulation, showed these.

| Cause | Evidence | Change |
|---|---|---|
| A new database goes to the front of its class, and every wake is new, so wakes were served last in, first out. | Of 300 simulated wakes, number 18 was refused and number 151 served. | They start in the order of their first attempt. The node remembers a refused wake for 5 s. |
| One starved wake switched its worker to a wait of 60 ms, and each refusal prolonged that by 2 s. | W7 still refused wakes at 61 to 78% utilization. | The short wait needs 3 s of refusals, and ends when the worker is idle. |
| Each stage had its own timeout, and the refusal itself waited in the overloaded class. | Refusals after 634 ms. | One deadline of 460 ms for the store, the CPU and `max_open_databases`. The wait for an HTTP request's first turn precedes it. |
| The [congestion window](store-congestion.md) kept the baseline of the set-up through an idle period. | Inferred from the code; the change removed the refusals. | It starts anew after an idle second, and a wake waits for an overloaded store until its deadline. These two were not measured separately. |
| A write that waited 500 ms for its own database's started work counted as overload of the class. | `replicas` logged `query_cpu` for one database. | With fewer than 4 databases it then joins its write queue. |

| Run | `6e4964c`: p99 in ms (retries) | With only those changes |
|---|---|---|
| W7's first 6,000 wakes | 736 (51), 621 (14) | 239 (0) |
| `s3-slow`, 1,500 wakes at 75/s | 564 (0), 1,338 (51), 1,447 (64) | 581, 583, 573 (0) |
| Set-up of `replicas`, on a loaded machine; the second has other changes too | 1,804 (2,824) | 642 (0) |
| 5,000 wakes at 400/s | 629 (0), at 9.1 ms of CPU each | 6,593 (3,060), at 11.5 ms |
| 8,000 wakes at 600/s | 19,864, at 11.3 ms | 15,603, at 11.9 ms |

The fourth row is a loss. One run was below the capacity and one above it. The VM's speed can explain that, but so can the false congestion of the old code, which stopped early hedges.
Half-seconds with 1.03 attempts per GET finished about 260 wakes, and those with 1.6 about 160.

## Pacing a backlog

We guessed that the order alone would bound the p99 by the backlog. It did in the simulation, where a wake's work follows its admission closely. On a VM, the wakes of the second
second still had a p99 of 16 s. A worker admitted a burst of 64, whose work arrived a round trip later, and then nothing for longer than a wake may wait. So admission was random.

| Option | Unit model at twice the capacity: longest pause; idle time | On a VM |
|---|---|---|
| Bursts of 64 | 895 ms; 6% | p99 of the third second's wakes 14.1 and 14.8 s |
| No burst; an interval of 0.75 times an estimate of a wake's CPU time; at most 4 ready databases | 285 ms; 14% | 3.0 and 3.0 s, but the cores were 86% used instead of 94%, so the overall p99 stayed |
| The same with 16 ready databases | 358 ms; 9% | |
| **The interval is 0.6 to 1.6 times that time, in proportion to up to 16 ready databases** | under 60 ms; under 2% | Below |

An on-off gate with a delay oscillates, and the first estimate dropped the time used during long pauses. A backlog now waits in front of admission, where the store's scheduler cannot
see it as scheduling delay, so it stops costly hedges directly. Alternating runs of 8,000 wakes at 700/s, with and without pacing and that signal:

| | p50, s | p99, s | CPU ms per wake |
|---|---|---|---|
| Without | 1.8, 0.8, 1.8, 2.2 | 7.4, 6.2, 8.2, 8.2 | 8.1, 7.4, 8.4, 8.0 |
| **With** | 1.6, 2.5, 1.5, 0.9 | 5.2, 6.5, 4.0, 5.4 | 7.4, 8.3, 7.0, 7.3 |

At those CPU times, the backlog alone lasts 2.5 to 5.3 s. The p99 exceeds it by 1.4 to 2.1 s with pacing, about one retry, and by 2.5 to 3.7 s without.

The whole of W7 on `d11a1ad`, with `--previous-periods 500`, had a p99 of 266 and 214 ms without a retry. Other commits' p99 was 1.07 and 1.06 times normal.

## Open

- In a lasting overload, retried wakes take every turn, so a client that never retries gets no wake.
- Wakes that wait for the store poll it, in no order.
- The order is per node and worker. A retry that reaches another node is new there.
