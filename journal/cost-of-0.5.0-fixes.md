# What the first fixes of 0.5.0 cost the main paths

`bench/measure-targets n1-shop c1,r1` ran alternately on 44b0a1f7 and 2bb89e63, three times each, on an idle VM of 32 cores (AMD EPYC), without `make optimize`.
44b0a1f7 precedes the fixes of [the log](log-congestion.md), claims, transactions and usage, but already has the shared store connections. No run had a failure or a wrong answer. The first run of 44b0a1f7 had a contended host.

| Measure | 44b0a1f7 | 2bb89e63 |
|---|---|---|
| Wake p99 with nothing cached, `shop`, a storm of 20 s, ms | 305, 286, 286 | 280, 277, 276 |
| Commit p50 at 1,667/s, ms | 47.8, 48.0, 47.8 | 48.1, 48.0, 48.4 |
| Commit p99, ms | 91.8, 89.7, 90.7 | 92.8, 94.4, 95.9 |
| Warm reads per second and core, closed loop | 21,798, 27,579, 21,815 | 23,697, 23,876, 26,049 |

**The commit p99 is 1 to 5 ms higher in each pair.** The probable cause is that a record is repeated for only 63 ms; we did not separate it. Warm reads are within the noise. We did not look for the cause of the lower wake p99.
Jobs, backups and concurrent transactions were not timed here: their costs are in their bugs' entries.
