# What the fixes of 0.3.0 cost together

Three workloads ran three times each, alternating with `9303804`, on an otherwise idle AMD EPYC VM with 32 cores. Nothing was tuned.
[The page of earlier figures](earlier-figures.md#release-030) has the commands and the runs of `0cd8dcd`. These are three earlier series:

| Measure | `68aae60` | `9303804` | `322a95b` | `9303804` | `e81a72d` | `9303804` |
|---|---|---|---|---|---|---|
| Wake p99, ms | 334, 341, 341 | 326, 332, 336 | 336, 333, 332 | 336, 336, 332 | 336, 326, 337 | 330, 329, 339 |
| Warm point reads/s per core | 30,184, 26,572, 28,453 | 33,951, 26,201, 26,482 | 29,142, 23,365, 28,375 | 25,662, 26,795, 26,407 | 29,066, 23,322, 24,296 | 31,346, 30,441, 29,531 |
| p99 at half that load, ms | 1.07, 1.57, 1.50 | 1.39, 1.05, 0.89 | 1.33, 1.11, 1.37 | 0.92, 1.15, 1.15 | 1.50, 1.17, 1.13 | 1.69, 1.18, 1.09 |
| Commit p50, ms | 47.2, 48.2, 48.0 | 47.7, 46.5, 46.9 | not recorded | | 46.8, 47.7, 47.2 | 47.7, 47.4, 48.4 |
| Commit p99, ms | 94.9, 94.9, 96.2 | 91.8, 93.1, 91.5 | not recorded | | 92.0, 92.3, 90.4 | 93.3, 92.5, 94.1 |

- A fourth, on `0512f6b`, had a wake p99 of 338, 334, 331 ms against 336, 331, 332, and a commit p99 of 92.5, 92.8, 91.2 against 89.7, 91.0, 96.7.
  Its warm reads were 29,285, 29,872, 22,159 against 28,039, 29,447, 32,227. One p99 at half load was 43.6 ms, with the generator 41 ms late.
- The p99 of wakes and commits shows no consistent difference across the five series.
- Warm reads were slower in all three pairs of `e81a72d`, by 20% between the medians. The earlier series did not show that, but 0.2.0 itself ranged from 25,662 to 33,951.
  The cause was not sought. The checks of resident memory that fixed known-04 came in between. The median of `0512f6b` is within 1% of 0.2.0, but one run is 31% lower.
  `0cd8dcd` was slower in all three pairs, by 9% between the medians.
- A cost that belongs to one fix is in that bug's file.
