# Scheduling a wake storm, and hedging by CPU headroom

## Problem

With nothing cached, the p99 of `uuid` was 745 ms and that of the applications 600, against 443 and 340 with free CPU time. The workers were 78 to 90% busy.

## Method

- **A temporary trace** recorded each time slice, store request and pass with its database. A wake's time is *computing* while one of its fibers runs, otherwise *queued* while one is ready, and otherwise *store*.
  Queued time includes fibers off the critical path, such as losing hedges, so it is an upper bound.
- **A queueing model** of 8 workers replayed the rounds of each wake class with the profile `s3`, CPU costs from that trace, and 6,000 wakes. It has no admission, connections or store CPU. With free CPU time it gives 455 ms for `uuid` and 414 for `chat`.
- **Real runs** had 4 node cores and 3 store cores of a 32-core VM whose other cores were compiling. **The same `uuid` wake took 15 to 24 ms there, from one minute to another,** so later runs lowered the rate to keep the utilization of an idle machine.

## Where the slowest 1% spend their time

Before the changes. Times are means in ms.

| Workload, wakes/s | Slowest 1% | Latency | Rounds; minimum | Queued | Computing | Store | GETs; attempts |
|---|---|---|---|---|---|---|---|
| `uuid`, 208 | 35 page loads of 40 | 786 | 13.7; 10.4 | 235 | 37 | 514 | 155; 237 |
| `chat`, 170 | Nearly all page loads | 690 | 11.1; 14 | 205 | 53 | 431 | 132; 223 |
| Applications, 150 | Queries of about 100 GETs | 776 | 6.3; 5.7 | 334 | 41 | 402 | 104; 138 |

So rounds were not the excess. Three rules were:

1. **The credit of started wakes applied against every class.** A page load's later queries are reads, and so is a wake's manifest GET. Each of their steps waited for up to 20 ms of other wakes' work.
2. **A query of over 100 GETs became a long program,** with half the weight of a new wake. That was every join of `uuid`, and a sixth of the node's time.
3. **Hedges had two states.** Above a scheduling delay of 3 ms, which held for 79% of the requests, every wide round lost them and every narrow one half.

## Design

- The wakes' credit applies only against a class that has had a backlog for 50 ms, which is the overload that it was made for.
- Half of a program's wait for pages, up to 48 ms, does not count towards becoming long. The database's CPU share is charged as before.
- Each run queue keeps its utilization over 100 ms. Its *headroom* falls from 1 at 65% to 0 at 100%. It multiplies the immediate hedges of a GET and the rate of spare connections, and stretches the delay between passes up to threefold.
- A worker without full headroom starts packs and wide rounds on its current partner, if that is less busy. Partners rotate every 4 ms. The least busy of all would receive everyone's work before its average could follow.
- Hedges may use 1,536 of the 2,048 permits instead of 1,024, and spare connections stay within two thirds of their budget. By Little's law, 100 attempts per wake at 417/s need about 1,460 of each. Neither limit binds on 4 cores, so their gain is not measured.

## Each change in the model

Cells are the p99 in ms, at about 14.7 ms of CPU time per `uuid` wake and 13.5 per `chat` wake. Its sampling error is about 15 ms.

| Policy, each with hedges by headroom | `uuid` | `chat` |
|---|---|---|
| Equal turns for all databases | 674 | 560 |
| **Later queries first** | 583 | 496 |
| **and fetches on the less busy of two workers** | 524 | 468 |
| Later queries first, and passes half as often (**adopted for busy workers**) | 579, with 0.3 ms less CPU | 489 |
| and losing attempts last | 558 | 478 |
| and up to 12 hedges instead of 8 | 573 | 495 |
| and full headroom up to 80%; up to 50% | 604; 626 | 499; 512 |
| and no immediate hedge for outlined pages | 626 | 528 |
| Oldest wake first, instead of later queries | 589, with a median of 168 instead of 139 | 509 |

A utilization over 100 ms instead of 300 took the applications from 465 to 435 and `uuid` from 581 to 567.

## On real processes

Storms of 19 s with an `idle_timeout` of 10 s, `--previous-periods 100` and `wake_pack_growth_bytes` of 32 MiB. Each row is one run of each build with one seed, one after the other.
Before is `1b5a944d`, and after is `2157e222` before its last rebase. The target's load per core is 208 wakes/s. Cells are p50 / p99 in ms, CPU ms and attempts per wake.

| Workload | Wakes/s | Before | After |
|---|---|---|---|
| `shop` | 208 | 83 / 299; 10.5; 38 | 81 / 278; 10.3; 40 |
| `chat` | 170 | 116 / 581; 15.7; 47 | 112 / 494; 16.4; 69 |
| `chat` | 208 | 118 / 617; 14.2; 44 | 130 / 600; 15.4; 56 |
| `uuid` | 140 | 144 / 682; 19.7; 72 | 158 / 690; 21.1; 78 |
| `uuid` | 208 | 212 / 984; 17.4; 56 | 193 / 843; 17.0; 62 |
| Applications | 150 | 244 / 608; 22.9; 83 | 239 / 598; 23.2; 99 |
| Applications | 208 | 340 / 2,064; 19.3; 71 | 386 / 1,917; 19.9; 66 |

An earlier build with a utilization over 300 ms, against the old rules in one binary, took `chat` at 170/s from 652 to 547, the applications at 150/s from 686 to 663, and **`uuid` at 150/s from 795 to 889**. Its `shop` had 315.

**Only `shop` met its target at the full rate, in one run and by less than the noise.** The real gains are smaller than the model's, and `uuid` and the applications show none that exceeds the spread between runs.
The store used up to 2.4 of its 3 cores, so a hedge also slowed other GETs, and in one `uuid` run a third of the requests saw a congested link. Whether that explains the difference is not known.
Not run: 8 cores, an idle machine, the other four schemas, the held-out applications, the spike, the peak, and the scenarios `overload` and `noisy-neighbor`, which the first two rules affect.

## What stands in the way

CPU time, of which no part is large. Shares of the samples:

| Work | `uuid` | `chat` | Applications, while sleeping |
|---|---|---|---|
| Attempts: signing, TLS, system calls | 21% | 25% | 25% |
| Receiving bodies, mostly packs | 13% | 14% | 6% |
| Handshakes | 4% | 7% | 5% |
| Passes, with the first decoding of indexes, outlines and pages. Truncated stacks hide up to 7 points more. | 21% | 15% | 13% |
| Writing the working set pack, in idle time | 1% | 2% | 16% |

At 15.5 ms per `uuid` wake, an attempt took about 50 µs without its body. We found nothing to remove there. In the model, `uuid` misses 500 ms even at 14.9 ms per wake, because its 13 rounds take 455 with free CPU time.
A sleep is no cheaper. Keeping the compressed frames of fetched table leaves until the sleep would save their encoding, for [14% more bytes](sleep-cost.md) and more cache memory. It was not built.

## What failed

- **Oldest wake first** was built. In a simultaneous pair, `uuid` had 196 / 765 ms (p50 / p99) with it and 159 / 719 without.
- **Hedges by the scheduling delay, without a threshold.** Priorities shorten that delay, and the wait for admission hides it. The applications sent 102 attempts per wake on workers that were 90% busy.
- **Exempting only a class that finishes within one turn from the credit.** One wide round exceeds a turn, and the page load still waited 14 ms at a time.
- **Full hedges whatever the load** overloaded `uuid`: 129 attempts, and a p99 of 11 s.
- **Losing attempts last** was not built. It needs a way to change the class of a suspended fiber, and their late samples would look like a congested link.
