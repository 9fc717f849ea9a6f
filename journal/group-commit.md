# Group commit: batch interval, window and acknowledgement order

## Problem

At peak, 24 nodes each commit about 1,700 times a second over 500 databases. Their logs may use about 2,000 PUT/s, 83 per node.
The targets are p50 ≤ 55 ms and p99 ≤ 160 ms on `standard`, where one PUT already takes 40 / 150 ms, and p99 ≤ 20 ms on `express`.

## Method

`log_benchmark zipfian|single PROFILE` runs the real writer and store scheduler in the simulation: Poisson arrivals, incompressible
1,200-byte records, Zipf(1) over 500 databases, 180 virtual seconds, one seed. Latency is from append to confirmation and **excludes
all CPU time**. PUT/s includes hedges (one at the 90th percentile) and trim marks. Two runs with different random sequences differed
by up to 0.6 ms at p50 and 6 ms at p99 on `standard`, so smaller differences mean nothing.

## Batch interval (`W` = 64)

Cells are p50 / p99 in ms.

| Interval ms | PUT/s per node | 500 databases, `standard` | 500 databases, `express` | One at 10,000/s, `standard` | One at 10,000/s, `express` |
|---|---|---|---|---|---|
| 4 | 276 | 52.9 / 147 | 8.3 / 13.1 | 85.7 / 166 | 9.4 / 14.3 |
| 8 | 138 | 53.0 / 147 | 10.6 / 16.7 | 76.5 / 163 | 12.7 / 18.7 |
| 10 | 111 | 53.3 / 150 | 11.7 / 18.5 | 71.3 / 158 | 14.2 / 21.1 |
| 12 | 92 | 53.7 / 147 | 12.8 / 20.4 | 70.0 / 159 | 15.9 / 23.5 |
| **14** | 79 | 54.3 / 146 | 14.0 / 22.4 | 68.2 / 163 | 17.5 / 26.0 |
| 16 | 69 | 55.0 / 154 | 15.1 / 24.4 | | |
| 24 | 46 | 58.4 / 151 | 19.5 / 32.4 | | |

On `standard`, more PUTs gain almost nothing, and for one busy database they *raise* the median. A commit waits for the slowest of the
in-flight slots that hold its predecessors, and a shorter interval means more such slots. On `express` a PUT finishes within about one
interval, so latency follows the interval directly.

The initial guess of 12 ms is exactly 83 slots a second, but hedges add a tenth: 2,210 PUT/s for the fleet.

## One change at a time (14 ms, 500 databases)

| Change | `standard` p50 / p99 | PUT/s | `express` p50 / p99 |
|---|---|---|---|
| none | 54.3 / 146 | 79 | 14.0 / 22.4 |
| acknowledge in stream order | 65.0 / 153 | 79 | 14.0 / 22.4 |
| no hedging | 55.0 / 598 | 71 | 14.1 / 220 |
| `W` = 4 | 60.5 / 162 | 58 | 14.0 / 22.4 |
| `W` = 16 | 54.2 / 146 | 79 | 14.0 / 22.4 |
| `W` = 32 or 256 | 54.3 / 146 | 79 | 14.0 / 22.4 |

Acknowledging per database (A3) gains 11 ms at p50. The design's model predicted 23 ms (45 against 68). The likely reason is skew:
under Zipf(1) many commits belong to databases that appear in most slots, and for those A3 is stream order.
Without hedging, the 0.05% of PUTs that stall for 2 s set the p99.

The `single` mode now runs for 30 virtual seconds instead of 180, which is noisier. On `standard` it gives 65.2 / 157 ms, the same in
stream order and with `W` = 32 or 256; 66.7 / 165 with `W` = 16; 78.8 / 179 with `W` = 4; and 72.9 / 987 without hedging.

## Decision

- 14 ms: the shortest measured interval within the PUT budget (1,900 PUT/s). It leaves only 0.7 ms of the p50 target for SQL and HTTP.
- No measured interval meets both the budget and the `express` target. The interval therefore adapts to the store (commit-path.md).
- `W` = 64. 16 is enough for this load, but a full window stops both commits and lease probes (F1), and 64 slots absorb a 0.9 s stall.
  The cost is 64 seals per takeover and 65 GETs per sweep of a cut-off replica.
- Per-database acknowledgement. `StreamOptions::acknowledge_in_stream_order` keeps the alternative.

Not tried: earlier PUT hedges with a longer interval at the same PUT rate.
