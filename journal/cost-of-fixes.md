# What the fixes of 0.3.0 cost together

Three workloads ran three times each, alternating with `9303804`, on an otherwise idle AMD EPYC VM with 32 cores. Nothing was tuned.
[Performance](../docs/performance.md#030-against-020) has the commands and the latest runs. These are the earlier runs, of `68aae60`:

| Measure | `68aae60` | `9303804` |
|---|---|---|
| Wake p99, ms | 334, 341, 341 | 326, 332, 336 |
| Warm point reads/s per core | 30,184, 26,572, 28,453 | 33,951, 26,201, 26,482 |
| p99 at half that load, ms | 1.07, 1.57, 1.50 | 1.39, 1.05, 0.89 |

- Wakes and the rate of warm reads differ less between the versions than between runs.
- The commits' p99 was about 3 ms higher in all three pairs. The cause was not sought. The commits also ran on `322a95b`, but their latency was not recorded.
- The median of the reads' p99 was 0.2 to 0.5 ms higher in both series, with overlapping ranges.
- Fixes after `322a95b` were not measured. A cost that belongs to one fix is in that bug's file.
