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

Seeds 1 to 5, on 4b10123f. A seed passes without a failure or a takeover, and with at most twice the normal p99. No run had a takeover. The seven scenarios of CI take 14 s together.

| Scenario | Passes | Worst commit p99, normal and afterwards, ms | Passes without probes of store paths |
|---|---|---|---|
| The seven of CI, and five others | 5 each | | |
| `UplinkPause10s` | 1 | 101; 705 | 5 |
| `UplinkBurstSixNodes` | 2 | 101; 367 | 5 |
| `Commits1MBPause10s` | 3 | 687; 5,176 | 5 |
| `CpuPause3s` | 2 | 97; 375 | 5 |
| `TwelveRegionsCpuPause3s` | 1 | 144; 718 | 3 |
| `TwelveRegionsOnePause5s` | 3 | 144; 796 | 2. Seed 1 had a takeover. |
| `CpuTwelveNodesPause5s` | 0 | 114; 5,835. Seeds 1 and 2 are slow before the trigger. | 0 |
| `Commits1MBBurst40s`, from 30 s after it | 3 | 473; no commit | |

**So the target is missed in these eight,** although only the last has failed requests. CI runs only scenarios that passed for every seed tried, because any change of the code changes what a seed does.
In `CpuTwelveNodesPause5s`, seed 3, 787 handshakes of 4 ms arrived in one second, 5 s after the pause, and stalled the store again. Heartbeat reads and lease probes were then most of the requests.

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
