# Hedging store requests

## Problem

A wake is 1 to 6 serial rounds of GETs, and a round ends with its slowest GET. On `standard` (25 ms
p50, 100 ms p99, 0.05% stalls of 2 s) a join of 103 GETs meets a stall once in 20 wakes, so without
hedging its p99 is 1.4 s, and that is with the 1 s attempt timeout cutting stalls short.

## Method

`store_experiments get-hedging` and `put-hedging` run the real scheduler on the memory store in
virtual time: 24 nodes, 60 s, one seed, Poisson arrivals. **CPU and network bandwidth are free there,
and the latencies of two attempts are independent.** Real S3 was not measured; attempts on one key
may be correlated there, which would shrink every gain below.

Round 1 reads a 1 KiB manifest and a 512 KiB pack. Later rounds read 32 KiB blocks: 1+1 (30% of
wakes), 1+1+1+1 (index lookup, 30%), 1+18+20 (20%), 1+20+20+20+40 (join, 10%) and 1+39 (10%).
A policy is a list of latency quantiles: one more attempt is sent when the request's age passes each.

## GETs at 417 wakes/s

Latencies are p50 / p99 in ms. Rates and cost are for the fleet.

| Quantiles | Round 1 | Index lookup | Join | All wakes | GET/s | MB/s | $/hour |
|---|---|---|---|---|---|---|---|
| none | 38 / 122 | 158 / 314 | 405 / 1426 | 163 / 1163 | 10844 | 548 | 15.6 |
| 0.95 | 38 / 103 | 158 / 277 | 376 / 500 | 160 / 437 | 11468 | 580 | 16.5 |
| 0.9 | 38 / 95 | 158 / 263 | 362 / 465 | 157 / 415 | 11874 | 603 | 17.1 |
| 0.75 | 38 / 86 | 155 / 249 | 331 / 428 | 151 / 378 | 13183 | 679 | 19.0 |
| 0.5 | 38 / 79 | 149 / 233 | 305 / 392 | 144 / 350 | 16175 | 831 | 23.3 |
| 0.25 | 36 / 74 | 142 / 217 | 284 / 368 | 136 / 325 | 18574 | 963 | 26.7 |
| 0 | 27 / 66 | 110 / 178 | 235 / 318 | 108 / 275 | 21860 | 1101 | 31.5 |
| 0.75, 0.95 | 38 / 85 | 154 / 246 | 330 / 417 | 151 / 375 | 13637 | 703 | 19.6 |
| 0.5, 0.9 | 38 / 77 | 149 / 229 | 301 / 378 | 142 / 341 | 16490 | 858 | 23.7 |
| 0.25, 0.75 | 36 / 69 | 141 / 212 | 274 / 338 | 134 / 307 | 20210 | 1064 | 29.1 |
| 0, 0.9 | 27 / 66 | 109 / 176 | 233 / 305 | 107 / 268 | 21398 | 1082 | 30.8 |
| **0, 0.5** | 28 / 59 | 109 / 166 | 221 / 283 | 105 / 252 | 23599 | 1221 | 34.0 |
| 0, 0 | 24 / 49 | 92 / 139 | 183 / 237 | 88 / 210 | 32526 | 1637 | 46.8 |

- The first 6% of extra GETs (p95) removes the stalls: 1,163 to 437 ms.
- The customary hedge at p90 or p95 misses the 250 ms target of an index lookup.
- The first default, `0.5, 0.9`, was a wrong guess: we expected sharply diminishing returns beyond it.
  A delayed hedge hardly moves the median, and the sum of five serial rounds depends on the median
  as much as on the tail. Only an immediate hedge moves it far (158 to 110 ms).
- A second hedge is cheap, because it is sent only when both earlier attempts are slow.

**Chosen: `0, 0.5`.** Against `0.9` it takes 37% off a lookup's p99 for $17 an hour more and about 50 MB/s
per node in all. At three times the peak it sends 71,000 GET/s, within the store's 88,000. `0, 0` is faster
still, but would need an estimated 98,000 GET/s there, and triples the bytes that a node receives.
The cost that the simulation omits is CPU for 2.2 responses per GET; where that is scarce, use `0.9`.

Under throttling the choice matters little, because hedges use only the lower half of the adaptive
limit. On `throttled`, 30 s:

| Load | `0.5, 0.9`: wake; useful / sent GET/s | `0, 0.5`: the same |
|---|---|---|
| 333 lookups/s | 149 / 233; 2,008 / 3,167 | 109 / 174; 2,019 / 4,621 |
| 200 mixed/s (93% of the limit) | 185 / 2,741; 5,036 / 5,657 | 198 / 3,422; 5,068 / 5,772 |
| 640 mixed/s (3 times the limit) | 379 / 8,693; 5,758 / 6,166 | 388 / 8,879; 5,728 / 6,152 |

## Wake packs

Packs are most of a wake's bytes, and on separate VMs their hedges saturated the store's link. The quantiles of GETs of 256 KiB or more are therefore mapped
to a later range. `wake-storm` on one node at 130/s, 2,000 wakes, one run each:

| Quantiles of large GETs | MB per wake | W1 | W2 | W3 |
|---|---|---|---|---|
| **0, 0.5** (`hedge_large_gets_early`) | 3.22 | 68 / 123 | 29 / 61 | 111 / 209 |
| 0.5, 0.75 | 2.62 | 73 / 134 | 35 / 73 | 125 / 224 |
| 0.75, 0.875 | 2.16 | 77 / 148 | 37 / 84 | 131 / 262 |

The first is the default, because wake p99 is the main measure and a saturated link stops early hedges by itself ([store-congestion.md](store-congestion.md)).
The last was the default briefly. On separate VMs at the peak's load per node, 20 s each, W1 took 123 / 273 ms with the first and 120 / 237 with the last, and W2
56 / 157 and 65 / 157, so early hedges neither gained nor collapsed there.
The earlier tables predate this mapping, and this one predates cancellation.

## Cancelling the losers

When a GET returns `min_cancelled_get_bytes` or more, its other attempts are cancelled (`69be7d0`). HTTP/1.1 can only do that by resetting the connection, so each loser opens a new one.
A loser's age is a censored sample, and the quantiles are Kaplan-Meier estimates. That estimator was not measured separately.

`shop` on `78cc433`, over plain HTTP. Real runs are four simultaneous pairs of 1,000 or 2,000 wakes at 130/s on one node, at load averages of 103, 103, 65 and 54.

| | Never cancel | **From 128 KiB** |
|---|---|---|
| Virtual time, 3,000 wakes: MB and GETs per wake | 2.64, 27.2 | 1.74, 27.3 |
| W1 | 58 / 117 | 57 / 111 |
| MB after 10 minutes of writes | 3.72 | 2.65 |
| Real: MB per wake | 2.44, 2.49, 2.62, 2.68 | 1.79, 1.82, 1.87, 1.86 |
| CPU ms per wake | 7.1, 8.3, 6.5, 7.5 | 8.1, 8.7, 6.8, 7.9 |
| W1 | 88 / 338, 79 / 430, 71 / 141, 64 / 119 | 109 / 656, 90 / 629, 66 / 147, 65 / 138 |
| Connections opened in the last pair, with set-up | 1,671 | 4,415 |

Cancellation saves about 30% of the bytes. With the larger packs of format 2, the first measurement was 3.23 to 1.95 MB. It **costs** 0.3 to 0.9 ms of CPU time per wake, and W1's p99
was higher in all four pairs, by far where the machine was most overloaded. It stays on because the link was the limit on separate VMs. Where CPU is scarcer than bandwidth, raise the threshold.
On an idle machine the cost vanished. In three alternating pairs of 4,000 wakes, W1's p99 was 114, 112 and 111 ms with cancellation and 112, 108 and 113 ms without, at the same CPU time and
1.9 against 2.7 MB.
[Over TLS](s3-review.md#cancelled-gets-over-tls) the default is 1 MiB, so these packs of `shop` are not cancelled there.

The local store counts a body of up to 256 KiB as sent even after a reset, so the real figures with cancellation are too high by an estimated 0.2 MB.

An attempt that is cancelled before it is sent keeps its connection (`d10f984`). One pair of 800 wakes opened 4,294 connections with that and 4,968 without. CPU time showed no gain: 9.0 ms against 8.3.

## Correlated latency, with CPU time counted

On [`s3`](s3-profile.md) an attempt shares half its variance with its hedges, and [costs about 90 µs](store-connections.md). This is a Monte Carlo model of 40,000 wakes per cell, without transfer or CPU time.
Columns are GETs per round, and cells are p50 / p99 in ms.

| Quantiles | 1 | 3 | 3+1+20 | 3+1+20+20+20 | Attempts per GET |
|---|---|---|---|---|---|
| Roofline: one GET per round | 27 / 113 | 27 / 113 | 92 / 225 | 156 / 321 | 1 |
| **0.9** | 27 / 105 | 45 / 124 | 162 / 284 | 333 / 479 | 1.10 |
| 0.75, 0.95 | 27 / 96 | 45 / 115 | 156 / 260 | 316 / 443 | 1.29 |
| 0.65, 0.9 | 27 / 92 | 45 / 108 | 153 / 252 | 307 / 428 | 1.44 |
| 0.25, 0.75 | 27 / 83 | 41 / 98 | 140 / 229 | 278 / 391 | 1.96 |
| 0, 0.9 | 21 / 78 | 33 / 94 | 120 / 214 | 245 / 363 | 2.03 |
| **0, 0.5** | 21 / 73 | 34 / 88 | 118 / 202 | 238 / 347 | 2.33 |
| 0, 0 | 19 / 65 | 29 / 81 | 103 / 182 | 209 / 311 | 3.00 |
| 0, 0.5 at correlation 0 | 19 / 53 | 29 / 60 | 96 / 145 | 187 / 246 | 2.25 |
| 0, 0.5 at correlation 1 | 27 / 114 | 45 / 142 | 166 / 322 | 345 / 551 | 2.50 |

- No single policy keeps both a wake within 1.15 times its roofline and a miss within 1.5 GETs.
- Wrong guess: that wide rounds should be hedged least. The roofline counts one GET per round, so they are the ones that need an immediate hedge.

**Chosen: `0, 0.5` for the first 2 s after a database is opened, then `0.9, 0.99`.** Scans of log streams always use the second. On `misses` with 4 KiB blocks, at 4,000 reads/s on 2 cores, one run each:

| Build and quantiles | GETs per miss | CPU µs per miss | p50 / p99 |
|---|---|---|---|
| `ba81c77`: 0, 0.5, partly suppressed as congested | 1.63 | 347 | 38 / 547 |
| 0.65, 0.9 | 1.35 | 319 | 31 / 101 |
| **0.9, 0.99** | 1.09 | 245 | 28 / 108 |

The last build also has the SQLite sandbox. For wake packs over TLS, on `shop` with 4 cores, one run each:

| Large GETs | MB per wake | Handshakes per wake | CPU ms at 100/s | All wakes' p99 at 100, 150 and 208/s |
|---|---|---|---|---|
| **Early, cancelled from 1 MiB** | 2.6 to 2.7 | 0.3 | 12.9 | 309, 346, 390 |
| Early, cancelled from 128 KiB | 2.0 | 2.6 | 16.7 | 305 |
| Late (`hedge_large_gets_early = false`) | 1.7 to 1.8 | 0.3 | 12.6 | 312, 377, 446 |

Receiving a losing pack costs less CPU time than the handshake that cancelling it needs, even with X25519, which the runs at 100/s used. Cancelling at the winner's first byte would save more bytes for the same
handshakes, and was not built. Late hedges save a third of the bytes for up to 14% of the p99, so they remain the choice for a slow link.

## Conditional PUTs at 2,000/s

These exclude the log's batching delay of about 6 ms, and the bodies are tiny.

| Profile | Quantiles | p50 / p99 | p99.9 | PUT/s | Read-back GET/s | $/hour |
|---|---|---|---|---|---|---|
| standard | none | 40 / 153 | 273 | 2002 | 0 | 36.0 |
| standard | 0.98 | 40 / 149 | 201 | 2053 | 13 | 37.0 |
| standard | 0.95 | 40 / 143 | 182 | 2110 | 32 | 38.0 |
| standard | **0.9** | 40 / 137 | 176 | 2205 | 64 | 39.8 |
| standard | 0.75 | 40 / 124 | 158 | 2503 | 152 | 45.3 |
| standard | 0.5 | 40 / 115 | 150 | 2998 | 295 | 54.4 |
| standard | 0 | 33 / 94 | 130 | 3988 | 886 | 73.1 |
| express | none | 6 / 10 | 15 | 2008 | 0 | 36.1 |
| express | 0.98 | 6 / 10 | 15 | 2045 | 1 | 36.8 |
| express | 0.95 | 6 / 10 | 14 | 2101 | 1 | 37.8 |
| express | **0.9** | 6 / 10 | 14 | 2211 | 3 | 39.8 |
| express | 0.75 | 6 / 11 | 14 | 2504 | 10 | 45.1 |
| express | 0.5 | 6 / 11 | 13 | 2998 | 34 | 54.0 |
| express | 0 | 6 / 9 | 11 | 3999 | 1046 | 73.5 |

Read-backs were hedged at `0.5, 0.9` in this table; with the present default, `0.9` gives 40 / 134.

A PUT hedge gains less than a GET hedge. When the first attempt has taken effect and only its reply is
slow, the hedge gets a 412, which confirms nothing until a GET has returned our own bytes.

**Chosen: `0.9`.** Without hedging, 153 + 6 ms leaves no margin to the 160 ms target. Each further
step costs PUTs, which are capped and 12.5 times the price of GETs.

## Design points that were not measured separately

- Quantiles come from the last 256 attempts of a size class. The losers of a small GET or of a PUT are not cancelled:
  that would cost the connection and save few bytes.
- A token budget of 1.2 times the expected hedge rate covers the time until the quantiles follow a rise in latency.
- No hedge is sent within 5 ms on a store whose median is below that, where latency is mostly CPU time.

Untried: hedging a PUT with a GET alone (it needs a change to rule A2), and hedging wide prefetch rounds
less than single reads.

[wake-cost.md](wake-cost.md) has the later policy for packs, and [hedges-by-round.md](hedges-by-round.md) that for rounds.
