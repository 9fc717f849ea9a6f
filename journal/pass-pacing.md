# When a pass follows an arrival

## Problem

A pass ran 3 ms after any arrival. The requests of a wide round arrive over 60 ms or more, so a join of 100 rows ran 35 passes, most of which found under five pages.

An early arrival is rarely on the critical path: the statement also waits for the slowest request of that round, and for what depends on it.
So an arrival now has a *slack* for each request that started no later and is still in flight. The last ones of a round have none.

## Options

`cold_sql_experiments --samples 30` on 41 first queries of 200 MB, in virtual time. Means per query:

| Slack per request, and its maximum | Delay in multiples of the last pass's nominal cost | ms | Passes |
|---|---|---|---|
| None, as before | 16 | 137.3 | 11.9 |
| None | 64 | 137.9 | 9.1 |
| 1 ms, 15 ms | 16 | 137.3 | 9.3 |
| **2 ms, 15 ms** | **16** | 137.4 | 8.3 |
| 4 ms, 15 ms | 16 | 136.8 | 7.5 |
| 8 ms, 25 ms | 48 | 140.2 | 6.3 |

In `wake_experiments` with 1,500 wakes of W3 to W5, 4 ms cut the passes of `chat` from 20.4 to 13.1 and of `shop` from 6.0 to 4.8. But the p99s of `chat` rose by 6 to 14 ms, so we chose 2 ms.

A test then lost a round. The statement's own page could arrive just before a pass that still treated it as missing, and no later arrival started another. Counting that arrival gave 136.6 ms and 8.7 passes.

**Not built:** knowing which missing pages have dependent reads. The arrivals of a query's last level still start passes that find nothing.
