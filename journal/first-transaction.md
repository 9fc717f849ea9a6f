# An interactive transaction that wakes its database

## Problem

With every page on the node's disk, the applications' first queries had a p99 of 167 ms against target D1's 120 (`cold-storm --cached`, 2 GB, 208 wakes/s on 4 cores, 1b5a944d).
Three of the 36 operations are interactive transactions, with a p50 of 107 to 115 ms. Each waits for the claim PUT before `BEGIN` is answered, for 13 to 17 ms of disk reads, and for a log PUT of 46 ms.
A lone commit has no successor slot that would repeat it (A6), so that PUT was hedged only at its 90th percentile.

## Options

| Option | Serial requests | Effect on a client |
|---|---|---|
| Three slots | The hedged claim, then the fastest of three PUTs | None |
| Early answers | A GET verifies the manifest, and the statements are answered while the claim is in flight. The commit follows the claim, in three slots. | A refused claim ends a transaction whose results the client has seen. |
| Early answers, and the claim stores the commit (C8) | A GET, then the hedged claim | The same, for up to 250 ms |

All three ran in one binary, the last two as prototypes without the handling of a refused claim. The command was `SIZE=200MB bench/run cold-storm --cached --filter interactive`, on one node of 4 cores of a busy machine, one run each.

| p50 / p99 ms (wait of `COMMIT`; PUTs per wake, with sleeps) | 100 wakes/s, 1,200 wakes | 30 wakes/s, 500 wakes |
|---|---|---|
| Before | 97 / 181 (46; 2.9) | |
| **Three slots** | 91 / 167 (38; 3.9) | 81 / 152 (29; 5.7) |
| Early answers | 82 / 165 (35; 4.1) | 75 / 158 (30; 5.5) |
| Early answers, and the claim stores the commit | 79 / 172 (45; 2.4) | 77 / 172 (44; 3.0) |

At 417 wakes/s, 35 a second are interactive. At 100 a second the prototype added only half of its slots, because it stopped at a quarter of the window. It now stops at half.

**The guess that one PUT would halve the latency was wrong.** The statements cannot be answered before a GET, so one PUT only replaces a wait of 40 ms by one of 22.
And a compare-and-swap hedges badly. Its attempts share a key, so their latencies are correlated, and the attempt that lands first wins even if its reply is the last.
Three slots have three keys, and each of them confirms the commit. Sampling the profile `s3`, with 12 ms for the statements, agrees:

| Model | p50 / p99 ms | Above 120 ms |
|---|---|---|
| Claim with 2 attempts, then one slot | 90 / 213 | 20% |
| The same with 2 attempts of that slot | 80 / 176 | 11% |
| The same with slots at 0, 14 and 28 ms, as on a busy stream | 82 / 162 | 8.6% |
| **Claim with 2 attempts, then three slots** | 75 / 156 | 6.3% |
| Claim with 3 attempts, then three slots | 73 / 146 | 4.7% |
| GET, then the claim with the commit | 69 / 155 | 5.4% |
| GET, then three slots without waiting for the claim | 62 / 126 | 1.4% |

The first three rows take the faster of the claim's replies, which flatters them by about 3 ms.

## Choice

Three slots. They reach the same p99 as early answers and change no rule: a slot without new records is, to each database, like a slot with another's record, which the models already have.
The price is two more PUTs per such wake, about $1.30 an hour for the fleet. The first commit after a retained claim is hedged in the same way.

Early answers would gain 4 to 12 ms at the median, and nothing that we could measure at p99. In exchange, the default mode would lose a transaction without any failure:
whenever a setting changes, or a second node wakes the database because its view of the members differs, before the claim lands. No recovery removes the second case, since both nodes have then shown results under `BEGIN IMMEDIATE`.
A revocation or deletion that finds no owner would not stop such a transaction's reads either.

Only the model's last row is clearly better. It needs early answers, and log records of an epoch whose claim may be refused and then made again with other commits (C1). It was not built.

## Result

`cold-storm --cached --rate 208` on 4 cores, with all 36 operations. Other work shared the disk, and the later build also reads it in larger batches.

| p50 / p99 ms | 1b5a944d | With three slots |
|---|---|---|
| 200 MB, 2,000 wakes, alternating | 31 / 148 | 31 / 127 and 30 / 124 |
| 2 GB, 3,000 wakes, at different times | 36 / 167 | 39 / 155, and 58 / 187 while the disk waits were twice as long |
| Its interactive transactions: p50, and the wait of `COMMIT` | 107 to 115; 46 | 87 to 97; 27 |

**D1 is still missed.** Above 120 ms remain the tail of the claim PUT under interactive transactions, and a cascading delete whose 29 ms of disk reads and CPU time precede its claim (p50 92 ms).

## A crash that only fresh seeds found

One of 19,200 simulation seeds aborted a node. If a hedge's slot took a queued record above `max_repeated_bytes`, the next hedge had nothing to repeat and failed a check.
That needs a `target_segment_bytes` below half of that setting, so the defaults cannot reach it. The loop now asks the pipeline whether anything is left to repeat.
