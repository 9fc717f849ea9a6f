# Wakes on busy cores: the backlog, spread fetches, and what remains

## Problem

With nothing cached, the p99 of `uuid` was 840 ms and that of the applications 690 to 1,700, on cores that were 80 to 90% busy. Four runs on a contended host fell into overload, and none of 0.3.0 did.
From the disk cache, `wide` took 11.6 ms of CPU time against a target of 8.

## Method

The machine was a 32-core AMD EPYC VM (family 26) whose other cores were compiling. **One binary took 16 to 23 ms per `uuid` wake there, from one minute to the next,** and near saturation that changes the p99 tenfold.
Consecutive runs therefore rank nothing. Two methods did:

- **Pairs.** Two clusters run at once with one seed, each node on 2 cores, and their stores share 3. The first two cores were faster in most pairs, so both orders are listed.
- **Windows.** One node on 4 cores, with 3 for the store, reads its policy from a mapped file. A script changes that file at each window of the storm's timeline, 2.5 to 5 s, in rotation.
  Cells are medians of the windows' quantiles. A backlog carries over into the next window, so the rate was lowered to about 80% utilization, which an idle machine has at the target's rate. The switches were temporary.

Storms have an `idle_timeout` of 10 s and `--previous-periods 100`. Schemas have 2 GB, and **the applications only 200 MB.** Before is `77d28cda`.

## Hedges during an overload (1b175981)

0.3.0 stopped early hedges while wakes waited for admission. [Hedging by headroom](wake-scheduling.md) replaced that signal with the utilization. But paced admission leaves a worker some idle time, so an overloaded node kept sending hedges:
48 to 58 attempts for a `uuid` wake that needs 40. A worker with a backlog now has no headroom, and then hedges only stalls, at twice the p90.

Pairs of `uuid` at 125 wakes/s for 19 s, which is 1.2 times the target's rate per core. Cells are p50 / p99 in ms; attempts; CPU ms; retries.

| First cores | | Second cores | |
|---|---|---|---|
| 0.3.0 | 573 / 3,456; 48.7; 16.9; 534 | Before | 1,682 / 6,090; 48.4; 18.2; 2,832 |
| 1b175981 | 424 / 1,850; 44.6; 15.1; 104 | Before | 581 / 2,559; 51.6; 16.3; 391 |
| Before | 696 / 6,476; 58.4; 18.2; 1,829 | 1b175981 | 870 / 5,419; 46.2; 17.8; 1,632 |
| 0.3.0 | 303 / 1,674; 48.9; 15.1; 41 | All changes | 466 / 4,085; 43.4; 16.7; 720 |
| All changes | 476 / 4,916; 47.4; 18.0; 1,058 | 0.3.0 | 243 / 1,049; 53.3; 15.0; 0 |
| All changes, on a contended host | 5,016 / 11,912; 43.9; 24.7; 9,541 | 0.3.0 | 4,085 / 12,147; 52.2; 23.9; 8,552 |
| 1b175981 | 510 / 5,083; 46.3; 18.4; 1,037 | All changes | 554 / 6,845; 45.4; 20.4; 1,907 |
| All changes, on a contended host | 3,683 / 11,107; 44.0; 24.1; 7,196 | 1b175981 | 4,035 / 11,778; 44.4; 24.5; 8,314 |

**Part of the regression remains.** The excess hedges are gone, but with all changes a wake took 11, 20 and 3% more CPU time than on 0.3.0, and 8% more before them. On a contended host, 0.3.0 is overloaded as badly.
In two pairs of profiles, no function's share grew by a point. The last two pairs do not exclude that spread fetches cost a few percent in an overload.
In the pair with 20%, the busy set-up skipped about 90 of its 100 working set packs, which 0.3.0 never does. Repeated queries then took 7.9 GETs instead of 1.6, and three times as many packs were rewritten.
So encoding packs only in idle time makes the wakes after an overload more expensive. The other causes were not found.

"All changes" includes the shared store connections of 5238965d. The overload is in proportion: the p99 is about the time that the excess work takes, and the cores stay 92 to 99% busy. Encoding packs delays no wake then: it had about 0.5% of the samples.
First visits were already kept off the disk cache.

**The spike.** With a capacity C, 3 s at four times a rate r are over 5 s later only if r ≤ 8C / 17. At 417 wakes/s on 8 cores that needs 9 ms per wake, against the applications' 17. **That target is missed.**
At 130 wakes/s on 4 cores, the spike ended at 11.3 s, and the window from 15 s had a p99 of 444 ms (539 before). The p99 of the whole run was 4,169 (4,547).

## A round's fetches on all workers (066d8e90)

A worker divides its time evenly between databases. At 85% utilization, a round of 100 GETs with 11 ms of CPU time therefore takes about 70 ms on one worker, however idle the others are at that moment.
Moving the whole round to a less busy partner does not change that, because all workers are about equally busy. A worker without full headroom now starts each fetch on a random worker, so the round gets a share of every core.
The published loads and the partners are gone.

Windows of `uuid` at 165 to 180 wakes/s. Each group of rows is one run. Cells are ms.

| Policy | Median page load | p50 | p99 |
|---|---|---|---|
| Partner | 786 | 265 | 1,275 |
| The less busy of two random workers | 700 | 214 | 935 |
| Random | 682 | 180 | 858 |
| Partner, and a sixfold share for a wake that has used 5 ms | 749 | 229 | 990 |
| | | | |
| Partner | 694 | 193 | 936 |
| Random | 562 | 171 | 730 |
| and that sixfold share | 640 | 174 | 774 |
| and fewer hedges: all up to 53%, none from 88% | 577 | 147 | 686 |
| and more hedges: all up to 80% | 648 | 183 | 824 |
| | | | |
| Partner | 690 | 223 | 889 |
| Random, for rounds of over 16 GETs | 554 | 154 | 742 |
| **Random, for rounds of over 4** | 530 | 160 | 679 |
| Over 16, but never to a worker that is 10 points busier | 596 | 170 | 778 |
| Over 16, and the fetching worker decodes the page | 585 | 160 | 751 |
| Over 16, and passes as often as on an idle worker | 600 | 166 | 734 |

In two runs of the applications at 190 wakes/s, the p99 went from 470 to 420 and from 426 to 442, so **they show no gain.** A fourth run of `uuid` found none from spreading rounds of 2 to 4 GETs,
admitting wakes beside 10 ready databases instead of 4, more hedges in narrow rounds, or not postponing the hedges of a burst: 749 to 801 against 713.

## Fewer hedges (f15d5f8f)

The delay that work adds to a queue rises with the inverse square of the idle time, so the headroom now falls with that square. Cells are the windows' p99 in ms.

| Headroom | `uuid`, 82% busy | `shop`, 51% busy | `uuid`, second run | `shop`, second run |
|---|---|---|---|---|
| Linear from 65%, as before | 816 | 271 | 698 | 277 |
| Square from 55% | 713 | 295 | 763 | |
| Square from 45% | 803 | | | |
| **Square from 65%** | | | 768 | 279 |
| and fetches spread at any utilization | | 287, from 55% | 784 | 278 |

The runs of `uuid` contradict each other, so **the curve's effect on its p99 is below the noise** of about 70 ms. We kept the square because it sends fewer GETs for that latency.

**Wrong guess: that `shop` would not notice a curve from 55%.** Its mean utilization is lower, but a worker exceeds that exactly while it serves a page load. That curve was in 066d8e90 and lost the only met target of N1.
So the hedges of `shop` do cut its p99, and its GETs, 40% more than those of 0.3.0, stay.

## From the disk cache

**A pass during the load of the schema parsed it again** (7b974aad), once to finish the load and once to compile the statement. That was a third of the samples of `wide`, whose 301 definitions take longer to parse than their pages take to read.
Only one in eight of those reads now counts towards a pass. In a pair at 104 wakes/s, with all changes on the first cores, `wide` went from 11.2 to 8.55 ms of CPU time, from 29.4 / 109 to 26.1 / 104 ms, and from 7,676 to 4,909 passes.

**A later read sends its manifest GET before it executes** (95ade8e3), while the claim is pending, and with a third attempt. A simulated read of 16 ms takes 30 instead of 46. On real processes its gain was not separated.

Single runs with all changes, `--cached --rate 208 --count 2500` with an `idle_timeout` of 5 s, while other benchmarks used the disk:

| | p50 / p99, ms | CPU ms | Disk errors per wake | Before |
|---|---|---|---|---|
| `helpdesk` | 29.2 / 188 | 9.3 | 0 | 29.2 / 124; 9.0 |
| `documents` | 27.7 / 137 | 9.9 | 0.008 | |
| `wide` | 32.5 / 669 | 9.8 | 0.031 | 33.8 / 121; 12.9 |

**All three miss D1 on this machine.** The errors sent reads to the store. We did not find out why the p99 of `helpdesk` was higher than before, and no run had an idle machine.

The p99 consists of first writes and page loads, a fifth of the wakes, which both wait for the claim's PUT. It is therefore about that PUT's p95, which the profile puts at 102 ms without a hedge, plus the pages.
Hedging every claim would cost [$7.50 an hour](one-round-wake.md#the-claims-tail). Hedging it once a second request waits was not built.

## What remains

**N1 is missed by `uuid`.** At 208 wakes/s on 4 cores, consecutive runs gave 170 / 795 ms with all changes (16.7 ms of CPU time, 55.8 attempts) and 280 / 1,573 before (18.6 ms, 60.3).
With free CPU time, `wake_experiments` gives a p99 of 440 ms, but with 123 attempts and 6.7 MB per wake. The 67 further attempts and their bytes would cost about 9 ms, and a wake has 19.2.
So 500 ms needs about half as many cores again, by estimate, or fewer than the 37 layer GETs and 2.8 MB of packs that this layout takes. The page load has 14.2 rounds against 11; [two of the three are worth 40 ms](row-prediction.md#the-two-further-rounds-of-uuid).

Shares of the samples before the changes, which removed only hedges from them:

| Work | `uuid` | Applications, while sleeping |
|---|---|---|
| `send` and `recv`, which on loopback include the store's TCP and its wake-up | 15% | 12% |
| OpenSSL | 11% | 10% |
| The attempt's and the fetch's own code | 11% | 13% |
| zstd | 11% | 10% |
| SQLite, in passes too | 8% | 14% |
| The host's part of passes: clones, and the first decoding of indexes, outlines and pages | 15% | 12% |
| Encoding the working set pack, without its zstd | 0% | 3% |

A `uuid` wake runs 7 passes and decompresses 92 pages and 11 layer indexes. Of the 3.2 MB that it must fetch it uses about 0.5, but which part is unknown before the first round.
**The sleep and the GET are no cheaper.** These were examined and not built:

| Idea | Finding |
|---|---|
| zstd 1.5.7 from conda-forge instead of Debian's 1.5.4 | A page takes 7.3 µs to decode instead of 8.3, and 21 to encode instead of 26. That is 1.3% of a wake, for another bundled library. |
| Keep each fetched page's frame for the sleep | It would save an estimated 25 µs of idle time per packed page, and cost every wake about 4 µs per page. Only a tenth of the `uuid` wakes rewrite their pack. |
| Write no pack after a period of one request | `cold-storm` never wakes a database twice, so it would show the saving and not the cost. |
| Close the connection of a duplicate pack | It trades about 1.1 ms of receiving for a share of a handshake. A busy worker now sends few duplicates. |
