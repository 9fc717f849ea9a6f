# Wake storm

Wake packs and runahead had only been measured on an overloaded machine. This entry has every later run.

## Set-up

- Two KVM guests with 32 AMD EPYC virtual cores each. The *quiet* one ran nothing else, although its host has other tenants. The *shared* one ran builds and tests too.
- One store on ext4, three nodes and the generator, on loopback. Profile `standard`, 4 KiB pages, mix 30/30/20/10/10.
- Commit `64861e7` unless stated. The baseline is `8eedd37`, with hedging but without packs or runahead.
- **No run had the full 25,000 wakes.** Every completed run had no wrong answer and no failure.
- Cells are p50 / p99 in ms, with mean rounds in parentheses. W3 and W4 count each wait, so overlapping requests inflate their rounds.
- The roofline is the minimal rounds without hedging, so a hedged p99 can be below it.

## 2 GB `shop`, quiet machine

`bench/run wake-storm --count 7500`: 18 s at 417/s, the two commits alternately.

| Run | Seed | W1 | W2 | W3 | W4 | W5 | All | Max |
|---|---|---|---|---|---|---|---|---|
| Baseline 1 | 3537040511 | 137 / 209 | 147 / 1,816 | 979 / 1,858 | 1,183 / 1,363 | 284 / 409 | 176 / 1,808 | 1,964 |
| Baseline 2 | 1737461221 | 136 / 211 | 149 / 1,812 | 981 / 1,854 | 1,187 / 1,363 | 282 / 411 | 176 / 1,791 | 2,014 |
| Baseline 3 | 3069802502 | 135 / 207 | 147 / 1,799 | 956 / 1,829 | 1,187 / 1,355 | 278 / 395 | 172 / 1,774 | 2,028 |
| Final 1 | 620388889 | 78 / 190 | 37 / 119 | 126 / 309 | 232 / 432 | 139 / 283 | 83 / 314 | 625 |
| Final 2 | 3263026351 | 66 / 116 | 30 / 62 | 107 / 203 | 203 / 278 | 124 / 253 | 69 / 243 | 308 |
| Final 3 | 4200757914 | 65 / 114 | 29 / 60 | 104 / 201 | 199 / 281 | 122 / 235 | 69 / 235 | 303 |
| Target | | - / 250 | 50 / 130 | - / 450 | - / 900 | - / 450 | | |
| Roofline | | 69 / 186 | 25 / 101 | 89 / 256 | 263 / 461 | 100 / 240 | 67 / 353 | |
| Rounds, baseline 2 | | 6.47 | 20.7 | 46.1 | 56.4 | 11.2 | 24.2 | |
| Rounds, final 2 | | 2.79 | 1.15 | 5.85 | 10.5 | 2.96 | 3.66 | |
| GETs without hedges, final 2 | | 3.8 | 1.9 | 29.6 | 27.7 | 5.0 | 10.7 | |

W1 to W5 are met in all three runs. In final run 2, the join took 163 / 215 (roofline 143 / 288), the list 106 / 152 (84 / 201) and the range 69 / 118 (54 / 154).

| Per database, with hedges | GETs | PUTs | MB read | MB written | $ per million | Node CPU ms, by run | Lateness p99 ms, by run |
|---|---|---|---|---|---|---|---|
| Baseline wake | 55.3 | 1.24 | 1.62 | 0.02 | 28.3 | not reported | 0.7, 0.6, 0.6 |
| Final wake | 28.7 | 1.25 | 3.25 | 0.02 | 17.7 | 18.5, 11.8, 10.6 | 2.8, 1.6, 1.2 |
| Final wake and the next sleep | 31.2 | 3.05 | 3.30 | 0.26 | 27.8 | 28.0, 22.0, 19.4 | |

A sleep therefore costs 1.8 PUTs and about 10 ms. At 417/s, wakes use 4.4 to 7.7 cores of the fleet, and sleeps 4 more.
On both fresh guests, the first run with packs was the slowest and used the most CPU time. The cause was not found.

## Other schemas, quiet machine

`SCHEMA=uuid bench/run wake-storm --count 1500 --rate 100`, one run each. **The rate is a quarter of the target's:** at 417/s the nodes alone would need an
estimated 16 cores for `uuid`, beside a store at 68,000 GET/s. Lateness p99 was at most 1.5 ms. Misses are bold.

| Schema | Seed | W1 | W2 | W3 | W4 | W5 | GETs | MB | $ per million | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|
| `uuid` | 2806269374 | 98 / **360** (4.07) | 42 / **175** (1.42) | 332 / **640** (14.4) | 556 / 879 (26.7) | 188 / **499** (6.16) | 164 | 8.9 | 72 | 39 |
| `wide` | 1495189592 | 101 / 228 (4.13) | 34 / 86 (1.18) | 182 / 347 (10.0) | 369 / 534 (17.8) | 151 / 261 (4.39) | 91 | 9.8 | 43 | 34 |
| `documents` | 2675760145 | 78 / 215 (3.72) | 34 / 67 (1.26) | 132 / 317 (7.93) | 353 / 547 (19.7) | 129 / 223 (3.65) | 47 | 3.9 | 25 | 16 |

The `WITHOUT ROWID` table of `uuid` is about seven levels deep, and its range needs 570 GETs. Its run directly followed the slow final run 1, and was not repeated.

## Size, shared machine

`SIZE=20GB bench/run wake-storm --count 5000`, at 417/s, one after another, at a load average of 33 to 43.

| Size | Seed | Lateness p99 | W1 | W2 | W3 | W4 | W5 | GETs | MB | $ per million | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 20 GB | 347760540 | 4.3 | 98 / 192 (3.52) | 38 / 96 (1.14) | 192 / 437 (8.84) | 355 / 547 (15.0) | 162 / 282 (4.04) | 47 | 4.8 | 25 | 20 |
| 2 GB | 1304360113 | 2.5 | 69 / 122 (2.77) | 30 / 64 (1.14) | 110 / 221 (6.11) | 207 / 280 (10.2) | 125 / 240 (2.96) | 29 | 3.3 | 18 | 15 |
| 10 MB | 564228712 | 0.4 | 65 / **732** (2.45) | 33 / **682** (1.17) | 121 / **858** (5.17) | 195 / **950** (8.72) | 130 / **812** (2.79) | 16 | 0.85 | 13 | 9.5 |

- **W6 is missed at 20 GB:** W1's p99 is 1.57 times that at 2 GB, against 1.3, although W1 to W5 meet their absolute targets. The lowest interior level does not
  fit in the tree pack, so a primary key lookup takes 3.62 rounds instead of 2.27.
- The 10 MB run misses every p99 target. A repeat on the quiet machine (seed 4142406540, lateness p99 0.8 ms) missed W1 to W3: W1 63 / 379, W2 33 / 331,
  W3 112 / 503, W4 197 / 635, W5 132 / 445. Every class has a similar excess, and the maxima were 2,656 and 2,088 ms. The cause is unknown, and is not the machine's load.

## History, shared machine

`bench/run wake-storm --history-seconds 600 --count 6000`, commit `98f9da5`, seed 1535057448, load average 80 to 230.

- 2,999,518 transactions took about 670 s, or 4,470/s against 5,000 offered. The sampled log tail stayed within 16 MiB.
- Flushes wrote about 13.1 GB and compaction 5.5 GB, a write amplification of 1.4 in stored bytes. Flushes include the records for point-in-time
  restore, so this is not comparable with the page counts in `compaction.md`. The store held 18.5 GB at the end.
- Compaction kept wake rounds bounded: W1 took 3.19 rounds (1.15 times the control) and 8.6 GETs, W2 1.12, W3 5.81, W4 10.4 and W5 3.13.
- **The latencies show only the overload:** W1 1,791 / 5,369, W2 770 / 4,085, W3 2,517 / 6,308, W4 4,647 / 9,798, W5 2,366 / 5,151, with 935 retries and a lateness p99 of 7.3 ms.

A second run on `64861e7` (seed 847281704) had not finished its writes after 740 s, as the load average rose from 35 to 96, and was stopped.
So W6 after history has no valid latency.

## Throttled store

`bench/run wake-storm --profile throttled --count 20000 --rate 334 --mix 30,30,0,0,10 --background-reads 5000 --background-commits 500`.
One run of a full minute on the quiet machine, seed 3190942463, lateness p99 1.8 ms. An attempt on the shared machine was stopped during set-up.

| W1 | W2 | W5 | All | Max | Commits before | Commits during | Reads before | Reads during |
|---|---|---|---|---|---|---|---|---|
| 71 / 134 (2.79) | 31 / 72 (1.15) | 135 / 259 (2.98) | 55 / 204 | 364 | 55 / 146 | 57 / 155 | 0.3 / 0.9 | 0.4 / 6.6 |

W7 is met: every wake was answered without a retry, and the commit p99 rose 1.06 times. The store served 3,900 GET/s and 877 PUT/s, below its limits.

## Changes, each by itself

**Working set pack of 1.5 MiB instead of 512 KiB.** `uuid` and `documents` prompted it, so their W2 is no longer an independent test. No other size was tried.
`shop` fills about 250 KB and is unaffected. Shared machine, `20fde0e`, `--count 300 --rate 50 --seed 1`, four runs at once beside a build.

| Schema | Limit | W2 | W2 GETs | MB read per wake | MB written per wake and sleep |
|---|---|---|---|---|---|
| `uuid` | 512 KiB | 112 / 673 (4.07) | 13.8 | 7.0 | 0.56 |
| `uuid` | **1.5 MiB** | 59 / 575 (1.49) | 2.4 | 8.1 | 0.85 |
| `documents` | 512 KiB | 45 / 209 (2.31) | 5.3 | 3.6 | 0.48 |
| `documents` | **1.5 MiB** | 39 / 71 (1.20) | 2.0 | 3.7 | 0.59 |

**Reusing encoded pages when a pack is rewritten** cut a sleep's CPU time from 19.9 to 11.5 ms (`shop`, `--count 1000 --rate 100 --seed 1`, both at once on the
shared machine). A wake took 17.1 ms in both, and all classes together 72 / 251 before and 75 / 258 after.

**Not adopted.** Quiet machine, `20fde0e`, `--count 5000`, one run each. The first row is the slow first run of its guest, so compare with the final runs too.

| Setting | Seed | W1 | W2 | W3 | W4 | W5 | GETs | MB | $ per million | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Defaults | 2403874326 | 77 / 208 | 35 / 125 | 121 / 334 | 230 / 477 | 139 / 289 | 28.8 | 3.3 | 17.7 | 17.8 |
| `WAKEDB_BLOCK_BYTES=16384` | 1261315512 | 69 / 127 | 31 / 66 | 113 / 228 | 226 / 307 | 127 / 258 | 35.4 | 3.0 | 20.4 | 12.6 |
| `WAKEDB_GET_HEDGE_QUANTILES=0.9` | 1768231587 | 91 / 175 | 40 / 95 | 156 / 308 | 289 / 424 | 145 / 286 | 13.7 | 1.6 | 11.8 | 10.5 |

- Smaller blocks looked like a gain, but final runs 2 and 3 are faster with 64 KiB. They would also quadruple the block offsets in the tree pack.
- Late hedging halves the bytes and still meets W1 to W5, but adds about 25 ms to W1's median. Over 24 nodes the default reads 57 MB/s each, so latency was preferred.

## Open

- The tree pack's GET range is exactly the 4 MiB limit for hedging, so a larger `tree_pack_bytes` stops that GET from being hedged.
- Overflow pages of the schema are in the working set pack only, so a database that was never queried fetches them on demand.
