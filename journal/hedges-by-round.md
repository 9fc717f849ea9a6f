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
| 2, 1, 8, 0.4 | 67 / 262; 36.8 | 104 / 449; 107.6 |
| 3, 1, 8, 0.4 | 65 / 268; 39.9 | 103 / 444; 112.1 |
| **2, 2, 8, 0.4** | 66 / 254; 40.8 | 101 / 443; 118.8 |
| 3, 1.5, 10, 0.4 | 64 / 258; 44.6 | 99 / 423; 127.2 |
| 2.4, 1, 10, 0.5 | 66 / 280; 34.8 | 107 / 454; 101.4 |

The chosen row costs $4.6 more per million wakes of `shop` and $13.7 of `uuid`, and 5% more bytes. We began with the second row. GETs above 64 KiB keep one immediate hedge.

## A store on which hedges gain nothing

The profile's correlation of 0.5 is a guess. So the policy measures what share of a first attempt's latency the immediate hedges save, and repeats them only while that is at least 8%.
On `s3-correlated`, `shop` takes 89 / 470 ms with 27.8 attempts, and `uuid` 137 / 759 with 82.4: no more attempts than before. Waiting for a worker lowers the share too.

## Real processes

`wake-storm --rate 208 --count 4000 --previous-periods 100` on 4 cores, with 3 more for the store. Three or four clusters ran at once on a VM of 32 shared cores. A star marks a run
that the host disturbed, as the generator's lateness or the wait for host CPUs showed. The first row's runs were all somewhat disturbed. Cells are each run's p99 in ms.

| Build | `shop` | `chat` | `uuid` |
|---|---|---|---|
| `ee4a8dc`, before | 348, 349, 382\*, 397\*, 456\*, 458\* | 803\*, 862\*, 879 | 981\*, 1,011, 1,363\* |
| `8a7a118`: the second row above, and other changes such as predicted rows | 293, 340, 360 | 679, 698, 711 | 900, 1,036, 1,049 |
| **The chosen row, and narrow, late rounds keep half of their hedges under congestion** | 288, 301, 339\* | 604, 640, 694\* | 849, 1,070, 1,107 |
| With the two changes below | 280, 282, 294 | 589, 589, 682 | 925, 1,051, 1,455\* |

**All three targets are missed, and `uuid` gains nothing.** Its 15 ms of CPU time use 78% of the cores, so a GET waits about 12 ms for workers and the store. Early hedges then stop:
it sent 1.14 attempts per GET, against 2.7 in virtual time. Keeping those of narrow rounds shortened its median page load from about 740 to 690 ms, but their CPU time lengthens the backlogs that make its p99.

### Not adopted

- **Starting a busy worker's fetches on an idle one,** and **running the reads of a database's first 2 s in the class of wakes**, whose credit otherwise lets new wakes delay a page load.
  Together they gained 2 to 8% on `shop` and `chat`, about the spread between runs. We did not separate them, or measure their cost in a failover or at the peak.
- Keeping the hedges of wide rounds on saturated workers, twice the `store_max_concurrency`, and late hedges of packs: no run of `uuid` was under 900 ms.
- Up to 12 hedges (3, 2, 12, 0.4): `shop` had 296 ms with 51 attempts, against 298 and 303 with 37.
