# The applications' storm of 60 s: what yields, and what cannot

## Problem

With nothing cached, `cold-storm` at 417 wakes/s overloaded 8 cores in a run of 60 s, but not in one of 20 s. One pair of runs with different queries suggested that 0.4.0 was seven times slower than 0.3.0.

**Result: the backlog no longer grows on a calm host, and N1 is still missed.** The p99 is 623 ms in one run, against 1,158 and 3,070 before and a target of 500. The cores remain 90% busy, so a slightly slower host still overloads them. A spike does not drain.

## Method

- **Full size.** An idle 32-core AMD EPYC VM ran two clusters at once, each with 8 node, 6 store and 2 generator cores, 2 GB databases and seed 1. Temporary switches in one binary selected the changes.
  The host's speed drifted between pairs, so **only the two runs of a pair compare well.** The node's peak utilization was 97%.
- **CPU time.** Up to five small nodes ran at once on the same cores with one seed, beside compilers. Their CPU time per wake repeats within about 2%. Their latencies mean little.

## Is 0.4.0 a regression?

With equal seeds, **its latency is not worse until it is overloaded. Its CPU time is 3 to 14% higher on small nodes, mostly for hedges, and no higher at full size.** Cells are p50 / p99 in ms; CPU ms; attempts per wake.

| Run | 0.3.0 | 0.4.0 | Now |
|---|---|---|---|
| Full size, without preallocation | 812 / 7,164; 19.4; 59 | 369 / 1,510; 18.8; 68 | |
| 500 MB, 80 wakes/s on 2 threads, seed 1 | 271 / 1,124; 15.6; 62 | 273 / 1,741; 16.2; 62 | 263 / 923; 15.1; 62 |
| Seed 2 | 263 / 698; 15.7; 59 | 234 / 593; 17.9; 79 | 239 / 568; 15.9; 66 |
| Seed 3 | 289 / 925; 15.9; 58 | 241 / 652; 18.0; 76 | 242 / 659; 17.1; 70 |
| Seed 4 | 273 / 1,825; 16.2; 59 | 225 / 585; 17.5; 76 | 236 / 656; 16.8; 69 |
| Overloaded at 160 wakes/s, seed 1 | 4,933 / 13,019; 14.3; 49 | 6,073 / 13,220; 14.7; 53 | 4,698 / 14,697; **12.4; 43** |
| Seed 2 | 5,385 / 23,488; 16.0; 57 | 13,925 / 29,931; 16.7; 63 | 9,798 / 24,159; **13.5; 46** |

"Now" includes the three rejected changes below. In an overload, 0.4.0 kept sending 4 to 7 more hedges per wake than 0.3.0, which [was already fixed](wake-limits.md).
A second pair at full size is lost: the host withheld 812 core-seconds, and neither release finished within 110 s.

**The comparison had a defect.** `bench/measure-targets` removes the settings that an older binary does not list in `serve --help`. That omits the tuning settings, so `NAME@CHECKOUT` ran without `preallocate_memory`, which is worth 9% here.
It now reads `--help-tuning` too. We repeated the mistake in our own first runs at full size.

## Where the CPU time goes

A wake takes 17.5 to 19 ms at full size, and 8 cores have 19.2. Shares of the samples at 2 GB, without hedges and packs:

| Work | Share |
|---|---|
| 52 attempts: `send` 8%, `recv` 5%, the client 9%, the fetch queue and its cache insertions 6%, decryption 2% | 30% |
| The host's part of passes and reads: clones, finding and decoding pages and indexes | 21% |
| SQLite, in passes too | 11% |
| zstd | 10% |
| The event loop | 5% |
| Maintenance, closing connections and primaries | 3% |

A working set pack adds 2.2 ms, or 16 to 20%. It is the only large step that a wake can do without.

## Each change at full size

Each row is one pair. Cells are p50 / p99 in ms; retries; CPU ms per wake.

| First cluster | | Second cluster | |
|---|---|---|---|
| Before | 466 / 3,070; 5,343; 19.0 | P, T, Q, B, N | 308 / 707; 8; 17.9 |
| P, T, Q, B | 330 / 1,669; 642; 17.7 | Before | 334 / 1,158; 245; 18.5 |
| P | 303 / 721; 46; 18.0 | **P, T (chosen)** | **290 / 623; 0; 17.9** |
| P, T, Q, B, N, H | 281 / 604; 0; 17.4 | P, T, B, N | 268 / 654; 1; 17.7 |
| P, T, Q | 411 / 1,728; 567; 18.2 | P, T, Q, B | 396 / 1,904; 1,090; 18.2 |

- **P: a pack waits for CPU headroom. Adopted.** **Wrong guess of [the earlier design](sleep-cost.md): that idle time is free.** Encoding in the idle class filled the cores to 97%, and the windows' p50 then rose from 300 to 400 ms and more.
  We infer that it slows the other workers through shared cores and caches, and its PUT is not in the idle class. A pack now starts only below about 80% utilization. The storm's last windows are 93% busy, and a wake takes 0.5 to 1 ms less.
  **It costs packs:** 21 KB are written per wake instead of 38. A database that returns has its older pack, and pays more GETs. `cold-storm` never wakes a database twice, so it does not show that.
- **T: connections are closed gradually. Adopted.** Every 2 s, one worker closed about 800 connections at the priority of the node's class, and cleared up to 2 MiB for each.
  By estimate, that halved its speed for 250 ms, for 1.6% of all wakes. Batches of 8 now run on random workers over 1 s. It gained 100 ms of p99 in its pair, in 11 windows of 12.
- **Q: a quantum of 1 ms for wakes instead of 50 µs. Rejected.** A round's GETs then leave together, and small nodes with 2 ms saved 1 to 3%. But all three runs with it and with spread fetches fell into a backlog.
  We suspect that more databases are ready at once, which stops admission.
- **B: a wake's first query runs on the worker with the fewest of them. Rejected.** It gained nothing in its pair.
- **N: no spreading of a round's fetches. Rejected for lack of evidence.** With B it saves about 2%, and all three of its runs were good, one of them on a slow host. But it was no better than P and T, and spreading [gained `uuid` 200 ms](wake-limits.md).
  Our harness lost the pairs of `uuid` that would have decided it: its clusters shared the store's data files by hard links. This is the first thing to measure again.
- **H: full headroom only up to 50%. Rejected.** It gained about 50 ms together with Q, but such a curve [costs `shop` its target](wake-limits.md).

`uuid` has one run, with P, T, Q and B: 174 / 786 ms at 78% utilization, with no rise over the 60 s. So it is not overloaded, and it misses N1 as before.

## Other attempts

| Attempt | CPU time per wake, or latency |
|---|---|
| A busy worker's passes 10 times as far apart instead of 3 | -6% at 500 MB, +2% at 2 GB |
| No yield after a request's first attempt | -1%. The yield measures the scheduling delay. |
| The program's text in huge pages | 0 |
| `huge_pages = true` | 0 |
| All fetched blocks transient, and none decoded on the thread pool | 0 and -2% |
| Oldest wake first; admission beside 16 ready databases; more hedges in narrow rounds only | No gain in windows of 5 s. Those runs lacked preallocation, and their backlogs carried over between windows, so they rank nothing. |

## What stands in the way

**CPU time, of which no removable step is left.** Without packs and early hedges, a wake still needs about 17 of its 19.2 ms at full size, for 50 requests and 1.7 MB. The same work takes 12 to 14 ms on a node with one thread on our other VM.
We did not find out how much of that difference is the machine, and how much is eight workers that share cores, locks and a cache of 1.2 million entries, by estimate.
RSS also grows from 10.5 to 17.8 GB during the storm, beyond the preallocated heap, with about 90 page faults per wake. Packs account for 64 MB/s of that, by design.
With free CPU time the p99 [would be 340 ms](wake-scheduling.md). So 500 ms needs about a quarter less work, or 10 cores, by estimate.

**The spike** of 3 s at four times the rate adds 3,750 wakes. The node serves 420 to 440 wakes/s during the backlog, at 97% utilization, so it does not collapse. But that leaves almost no spare capacity, and the backlog lasts until the storm ends.
The p99 was 14,328 ms with P, T, Q, B and N, against 15,099 before. A recovery within 10 s needs 10 ms per wake.
