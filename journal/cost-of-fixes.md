# What the fixes of 0.3.0 cost together

Three workloads ran three times each, alternating with `9303804`, on an otherwise idle AMD EPYC VM with 32 cores. Nothing was tuned.
[Performance](../docs/performance.md#030-against-020) has the commands and the runs of `e81a72d`. These are the two earlier series:

| Measure | `68aae60` | `9303804` | `322a95b` | `9303804` |
|---|---|---|---|---|
| Wake p99, ms | 334, 341, 341 | 326, 332, 336 | 336, 333, 332 | 336, 336, 332 |
| Warm point reads/s per core | 30,184, 26,572, 28,453 | 33,951, 26,201, 26,482 | 29,142, 23,365, 28,375 | 25,662, 26,795, 26,407 |
| p99 at half that load, ms | 1.07, 1.57, 1.50 | 1.39, 1.05, 0.89 | 1.33, 1.11, 1.37 | 0.92, 1.15, 1.15 |
| Commit p50, ms | 47.2, 48.2, 48.0 | 47.7, 46.5, 46.9 | not recorded | |
| Commit p99, ms | 94.9, 94.9, 96.2 | 91.8, 93.1, 91.5 | not recorded | |

- The p99 of wakes and commits shows no consistent difference across the three series.
- Warm reads were slower in all three pairs of `e81a72d`, by 20% between the medians. The earlier series did not show that, but 0.2.0 itself ranged from 25,662 to 33,951.
  The cause was not sought. The checks of resident memory that fixed known-04 came in between.
- A cost that belongs to one fix is in that bug's file.
