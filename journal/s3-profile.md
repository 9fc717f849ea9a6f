# A store profile that behaves like S3

## Problem

Every earlier figure used plain HTTP, unsigned requests, connections that never closed, and independent latencies. S3 has none of these. Behind a TLS proxy the
wake p99 of `ba81c77` doubled or tripled, so the benchmarks were tuning the wrong system.

## Decisions

| Question | Choice | Why |
|---|---|---|
| TLS versions | 1.2 and 1.3 | Amazon's user guide, "Protecting data in transit with encryption", gives both for all endpoints but PrivateLink and Multi-Region Access Points, which lack 1.3. |
| Session resumption | Off; `s3-resumption` turns it on | The part of that page that we could read does not mention it, and a search of public issues found no report of S3 resuming a session. No figure may depend on it. |
| Chain | The server sends all three certificates | With OpenSSL 3.0, decoding a certificate costs more than verifying it. |
| "From one node" | The access key identifies the sender | Nodes on loopback share an address. `wakedb dev` gives each its own key, which also makes them sign: earlier benchmarks never paid for that. |
| Correlation window | Starts at the first request, in a hash table | Hashing the second of arrival needs no state, but 3% of hedges would cross a boundary and gain even at correlation 1. |
| Stalls | Independent between attempts | They are faults of the profile, not its latency. A guess. |
| Set-up | Connections close after 100 requests only under an `s3` profile | At first they always did, and `ba81c77` needed over 3 minutes to prepare 3,000 forks of `uuid`. |

The model can be gamed: a hedge whose range differs by a byte is independent. The client must not do that, because S3's correlation presumably comes from the disks that hold the range.

## `ba81c77` on it

One node on 4 pinned cores of an 8-core EPYC VM, the store on 3 and the generator on 1. 2 GB, default settings, 1,500 to 4,000 wakes, one run each. 208 wakes/s is the target's load per core.
**These VMs are noisy: one single-threaded loop varied twofold between minutes.** Latencies are p99 in ms, with the ratio to the roofline.

| Schema, wakes/s | All | W1 | W2 | W3 | W4 | W5 | CPU ms | GETs | MB | Store cores |
|---|---|---|---|---|---|---|---|---|---|---|
| `shop`, 50 | 363 | 190 (0.92) | 93 (0.82) | 363 (1.31) | 478 (0.94) | 280 (1.09) | 20.0 | 26 | 2.7 | 0.7 |
| `shop`, 100 | 558 | 451 (2.16) | 351 (3.10) | 822 (2.89) | 763 (1.49) | 383 (1.50) | 20.9 | 20 | 2.1 | 0.9 |
| `shop`, 100, another VM | 381 | 234 (1.13) | 146 (1.28) | 363 (1.27) | 462 (0.91) | 302 (1.20) | 19.3 | 25 | 2.7 | 0.8 |
| `shop`, 208 | 12,717 | 12,650 | 12,247 | 12,751 | 14,059 | 14,462 | 21.9 | 19 | 1.8 | 1.4 |
| `helpdesk`, 50 | 575 | 410 (1.96) | 294 (2.57) | 530 (2.10) | 728 (1.43) | 466 (1.85) | 27.0 | 24 | 2.6 | 0.6 |
| `uuid`, 50 | 1,061 | 452 (2.16) | 432 (3.77) | 1,283 (3.56) | 1,510 (2.51) | 738 (2.45) | 53.7 | 98 | 4.7 | 1.4 |
| `uuid`, 208 | 42% unanswered in 60 s | | | | | | 54.9 | 60 | 1.7 | 1.3 |

| `misses` on `shop` | Answered/s | CPU µs per miss | GETs per miss | KB per miss | p50 / p99 ms |
|---|---|---|---|---|---|
| 2,000 reads/s | 1,992 | 943 | 1.74 | 44 | 29 / 515 |
| 5,000 reads/s | 1,890 | 1,546 | 1.13 | 29 | 16,000 / 28,000 |

In that collapse libcrypto had 43% of the profile, at 235 handshakes a second: about the client's limit.

A third of the wake storm's profile was the kernel clearing new pages, because in a 30 s run no database sleeps and the node only grows.
With `WAKEDB_IDLE_TIMEOUT=4s` memory is reused and that cost vanishes; the figures per wake then include most sleeps.

## Is the store the limit?

It served 34,500 small GETs a second on 3.2 of 5 cores, limited by the client: 92 µs per GET with handshakes. So 40,000 need about 3.7 cores, by extrapolation.
208 wakes/s take 1.4 to 1.6 cores, so 417 need about 3.

## A flaw of the method

Set-up runs on `local`, so a node sees latency jump at the start of a measurement. On `s3-slow` the [congestion window](store-congestion.md) takes that for a full link
and refuses wakes for about a second: p99 was 2,684 ms in the first 5 s, then 621 and 524. Raising its least target latency from 40 to 60 ms made recovery from
a really saturated link slower (median 347 ms against a bound of 220), so it stayed. Read that variant's `timeline`.
