# Overload in the simulation

## Problem

The simulation's store had no capacity, and its nodes no S3 client. So it could find neither `limits-501` nor `limits-503`, and the tests of their fixes ran one layer each.

## Design

`LimitedStoreServer` serves the S3 protocol on the simulated network, from a memory store behind the fair `LinkLimitedStore`. Nodes use the production client, pools and scheduler.
One CPU serves requests and handshakes in arrival order, also abandoned ones. A handshake is a delay of `Connect()`, so no TLS code runs.
A run first measures its load on unlimited buckets, and then sets each capacity from that. So a change of the product's normal cost does not change the utilization.

- **Rejected:** a model of connections inside the memory store. It would not fail when the real pool's rules change.
- **Wrong guess:** that a handshake should cost 20 requests at any scale. At small rates that is 10 to 40 ms, and the ordinary bursts of connects collapsed the store before any trigger. It now costs 2 ms.
- **Wrong guess:** twelve regions at 15 commits/s on a limited uplink. That link has so little capacity that the probes of store paths alone fill it.
- Not covered: the downlink, flushes of hot databases, and the nodes' CPU time.

## The rules of 77d28cda

They were restored temporarily: repetition of all unconfirmed records without pacing or a bulk queue, or pools without the limit on slow connects. Cells are for the period from 10 s after the trigger.

| Scenario, at 50% | Rules | Failed commits | Uploads; handshakes, relative to normal | Now |
|---|---|---|---|---|
| Six nodes, uplink, pause of 1 s | Old log | 807 of 807 | 4.8; 11 | None fails |
| Pause of 10 s | Old log | 809 of 809 | 3.4; 5.8 | None fails |
| Five times the load | Old log | 797 of 797 | 12.8; 15 | None fails |
| Twelve regions, uplink, pause of 3 s | Old log | 1,428 of 1,428 | 6.3; 29 | None fails |
| Six nodes, CPU, pause of 10 s | Old pool | 800 of 800 | 0.01; 46 | None fails |
| The same with a pause of 3 s | Old pool | None | 0.7; 14 | None fails |

## Results

Seeds 1 to 5. A seed passes without a failure or a takeover, and with at most twice the normal p99. **All 20 scenarios now pass for every seed.** CI runs 15 that take under 4 s, with seed 1.
It omits `Commits1MBPause10s`, and four with twelve regions of two nodes, which take 10 to 13 s each. `Commits100kBBurst40s` and `Commits1MBBurst40s` are measured from 30 s after the burst, so they do not show X6.

| Scenario | Passes on 4b10123f | Worst commit p99 there, normal and afterwards, ms | Passes now | Worst p99 afterwards now, ms |
|---|---|---|---|---|
| Twelve others | 5 each | | 5 each | |
| `UplinkPause10s` | 1 | 101; 705 | 5 | 114 |
| `UplinkBurstSixNodes` | 2 | 101; 367 | 5 | 106 |
| `Commits1MBPause10s` | 3 | 687; 5,176 | 5 | 449 |
| `CpuPause3s` | 2 | 97; 375 | 5 | 106 |
| `TwelveRegionsCpuPause3s` | 1 | 144; 718 | 5 | 146 |
| `TwelveRegionsOnePause5s` | 3 | 144; 796 | 5 | 130 |
| `CpuTwelveNodesPause5s` | 0 | 114; 5,835 | 5 | 136 |
| `Commits1MBBurst40s` | 3 | 473; no commit | 5 | 397 |

Any change of the code changes what a seed does. With seeds 6 to 10, the six rows with one region passed 29 of 30 runs. `Commits1MBPause10s` missed with seed 8: the slowest of 24 commits but one took 1,067 ms, against 523.

## Twelve nodes on a small store

`CpuTwelveNodesPause5s` was a lasting collapse, which two seeds reached without the trigger. Its store serves about 550 requests a second, and normally gets 250. Once it was slow, the nodes' own requests doubled that.

| Requests a second | Normal | Collapsed | Change |
|---|---|---|---|
| Lease probes | 60 | 170 | After a probe of over 200 ms, none is hedged, because they overlap. Above the lease's duration, they are a fifth of their latency apart. |
| Heartbeat reads | 0 | 100 to 150 | A node whose own heartbeat is overdue does not read those of peers that answer. Such reads never counted towards a stop. |
| Checks of the stream's listing | 0 | 30 | They are hedged late. |
| Probes of store paths, from 6 s after the pause | 0 | 350 | A comparison without a reference shows a shared fault, and clears the node's impairments. |

| Rules, each added to the row above | Passes of 5 |
|---|---|
| Shared probes of store paths | 0 |
| The [new limits on connects and retries](store-overload.md), and the first three changes, which were not measured apart here | 2 |
| The last change | 5 |

Alone, the first change reduces the probes of a store that takes 700 ms more from 141 in 10 s to at most 55. The second reduces the reads of twelve nodes in a stall of writes from 1,344 in 5 s to at most 60.
The last can delay a resignation by the second or two that new evidence takes, if the peers gave no reference. The tests of resignation keep their limits.

## The probes of store paths

After a shared pause, every node finds its path impaired, and asks every peer for a probe of three PUTs of 16 KiB and three GETs, twice a second. With six nodes these reached 2.5 MB/s, beside 1 MB/s of commits.
Failed probes disqualify the peers for 10 s, so a second wave starts just when the overload should have ended. A kind of object with few requests stays impaired that long, because each good request renews its retention.

| Experiment, not adopted | Passes of 30: five scenarios, six seeds |
|---|---|
| None | 14 |
| No probes | 30 |
| Only a bad attempt renews `Impairment::update_time` | 26 |
| A node answers all requests of 500 ms with one probe | 29 |
| Both | 29 |

Both were [adopted later](false-takeovers.md#faults-of-one-key-prefix), and pass the tests of resignation.
