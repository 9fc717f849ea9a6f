# Hedges by the width and depth of a round

## Problem

With nothing cached and free CPU, the wake p99 was 317 ms on `shop` and 536 on `uuid`, against targets of 280 and 500. A third attempt of every GET gave 268 and 470 in simulation.
But it adds a third to the GETs, and `uuid` has no CPU time for that. The p99 consists of page loads, which are a tenth of the wakes and mostly narrow rounds.

## Width

`wake_experiments` at `ff292c7`, 2 GB, on `s3`, with 200 page loads and no other class. Each GET of a round of n has the stated number of immediate hedges, and one at quantile 0.9.
Cells are the median in ms and the attempts per page load.

| Immediate hedges | `shop` | `uuid` |
|---|---|---|
| Before: 2 up to n = 4, otherwise 1 | 249; 69 | 452; 332 |
| 2 | 251; 88 | 429; 467 |
| 3 | 230; 115 | 402; 620 |
| 16 / n, from 1 to 4 | 231; 85 | 432; 358 |
| 32 / n, from 1 to 7 | 225; 111 | 406; 412 |
| 64 / n, from 2 to 7 | 204; 148 | 374; 565 |

The 8th attempt of a lone GET gains more than the 3rd of each of 50. In [the model of a round](wake-cost.md#hedges), the k-th hedge of n GETs gains about 8 n^0.4 / k^1.45 ms and costs n attempts.
Equal gain per attempt therefore needs k in proportion to n^-0.4.

## Depth

A lookup is far from the p99 whatever it sends. Which wake will be slow is unknown at its start, but the rounds that it has taken tell. We first used its age, which also grows
with the node's backlog, and so would send most hedges during an overload. The fetch queue now counts the longest chain of fetches in which each started after the previous one had ended.

The whole mix, 2,000 wakes (3,000 in the first row). After r rounds, a GET has min(a + b r, c) n^-e immediate hedges, and at least one. Cells are p50 / p99 in ms, and attempts per wake.

| a, b, c, e | `shop` | `uuid` |
|---|---|---|
| Before | 68 / 317; 29.3 | 109 / 536; 84.5 |
| **2, 1, 8, 0.4** | 67 / 262; 36.8 | 104 / 449; 107.6 |
| 3, 1, 8, 0.4 | 65 / 268; 39.9 | 103 / 444; 112.1 |
| 2, 2, 8, 0.4 | 66 / 254; 40.8 | |
| 3, 1.5, 10, 0.4 | 64 / 258; 44.6 | |
| 2.4, 1, 10, 0.5 | 66 / 280; 34.8 | |

The chosen row costs $3.0 more per million wakes of `shop` and $9.2 of `uuid`, and 3% more bytes. GETs above 64 KiB keep one immediate hedge.

## A store on which hedges gain nothing

The profile's correlation of 0.5 is a guess. So the policy measures what share of a first attempt's latency the immediate hedges save, and repeats them only while that is at least 8%.
On `s3-correlated`, `shop` takes 89 / 470 ms with 27.8 attempts, which is no more than before. Waiting for a worker lowers the share too.
