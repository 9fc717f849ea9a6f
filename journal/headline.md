# The wake storm on one node of 8 cores

## Problem

The target is p99 time to the first answer at 417 wakes/s on one node of 8 cores, on [`s3`](s3-profile.md). Earlier figures on that profile came from
4 cores of a noisy VM, at half the rate.

## Method

An otherwise idle KVM guest with 32 AMD EPYC virtual cores, 125 GiB and Linux 6.18, on a shared host. The node has 8 pinned cores, the store 12 and the
generator 4. Datasets have 2 GB, and settings are the defaults. Two builds alternate, the older first, with seeds 1 to 3 and no warm-up. Both use the newer
build's store and generator. Run `make build` in both checkouts, and then in the newer one:

    cmake --build build/release --target wakedb-bench
    export NODES=1 NODE_CPUS=0-7 STORE_CPUS=16-27 GENERATOR_CPUS=28-31 TMPDIR=/dev/shm
    NODE_BINARY=CHECKOUT/build/release/wakedb SCHEMA=shop bench/run wake-storm --count 10000 --threads 4 --seed 1

Every run is listed. Latencies are p50 / p99 in ms, and the roofline is the median over the seeds. CPU, GETs, MB and dollars are per wake; figures in
parentheses include the following sleep. Peak RSS includes set-up.

The storms last 24 s at most, not the default 60 s. No database sleeps during one, so the node's memory only grows.

## `ba81c77` against `60fe46c`

CPU family 25. `shop` has 10,000 wakes and `helpdesk` 5,000. No wake failed, no answer was wrong, and every wake was cold. The generator's p99 lateness was 0.20 to 0.35 ms.

| Schema | Build | Seed | All | W1 | W2 | W3 | W4 | W5 | Maximum |
|---|---|---|---|---|---|---|---|---|---|
| `shop` | Roofline | | 72 / 389 | 75 / 208 | 27 / 114 | 99 / 282 | 286 / 508 | 105 / 253 | |
| | `ba81c77` | 1 | 202 / 1,447 | 165 / 1,103 | 90 / 1,065 | 305 / 1,422 | 468 / 1,707 | 232 / 1,162 | 3,348 |
| | | 2 | 94 / 433 | 85 / 317 | 39 / 257 | 155 / 474 | 280 / 547 | 146 / 386 | 734 |
| | | 3 | 94 / 512 | 87 / 328 | 38 / 331 | 164 / 608 | 278 / 669 | 147 / 452 | 1,069 |
| | `60fe46c` | 1 | 85 / 357 | 83 / 168 | 35 / 87 | 143 / 305 | 294 / 420 | 137 / 241 | 467 |
| | | 2 | 88 / 363 | 85 / 165 | 36 / 96 | 140 / 309 | 300 / 431 | 138 / 242 | 501 |
| | | 3 | 86 / 355 | 84 / 170 | 36 / 90 | 140 / 288 | 295 / 438 | 135 / 236 | 505 |
| `helpdesk` | Roofline | | 75 / 389 | 75 / 210 | 27 / 115 | 101 / 252 | 287 / 511 | 105 / 255 | |
| | `ba81c77` | 1 | 349 / 1,573 | 300 / 1,103 | 219 / 1,879 | 483 / 2,164 | 763 / 1,632 | 426 / 1,074 | 2,971 |
| | | 2 | 155 / 1,346 | 116 / 1,237 | 62 / 1,141 | 253 / 1,409 | 442 / 1,728 | 202 / 1,619 | 2,467 |
| | | 3 | 132 / 627 | 105 / 446 | 53 / 326 | 230 / 606 | 408 / 801 | 191 / 517 | 1,121 |
| | `60fe46c` | 1 | 101 / 407 | 92 / 177 | 42 / 103 | 175 / 301 | 336 / 496 | 162 / 250 | 559 |
| | | 2 | 102 / 405 | 93 / 182 | 40 / 100 | 168 / 287 | 331 / 494 | 165 / 275 | 539 |
| | | 3 | 102 / 408 | 93 / 188 | 44 / 117 | 173 / 306 | 336 / 493 | 167 / 265 | 502 |

| Schema | Build | Seed | Retries | Node CPU ms | GETs | MB | $ per million | Peak RSS GiB | Store cores |
|---|---|---|---|---|---|---|---|---|---|
| `shop` | `ba81c77` | 1 | 65 | 16.7 (19.4) | 21.7 | 2.47 | 14.5 (24.3) | 16.4 | 3.7 |
| | | 2 | 0 | 11.7 (14.3) | 24.9 | 2.64 | 15.8 (25.7) | 16.1 | 3.9 |
| | | 3 | 0 | 11.8 (14.9) | 24.2 | 2.62 | 15.5 (25.4) | 16.0 | 3.8 |
| | `60fe46c` | 1 | 0 | 8.9 (11.4) | 29.8 | 2.53 | 17.9 (28.1) | 6.9 | 3.6 |
| | | 2 | 0 | 10.0 (12.7) | 28.6 | 2.53 | 17.4 (27.7) | 6.9 | 4.1 |
| | | 3 | 0 | 9.0 (11.5) | 29.6 | 2.53 | 17.7 (27.9) | 6.9 | 3.7 |
| `helpdesk` | `ba81c77` | 1 | 44 | 19.0 (23.8) | 31.9 | 3.92 | 18.5 (28.4) | 13.5 | 5.4 |
| | | 2 | 73 | 16.3 (20.5) | 29.7 | 3.69 | 17.8 (27.7) | 13.3 | 4.9 |
| | | 3 | 0 | 15.3 (18.9) | 30.2 | 3.73 | 18.0 (27.8) | 13.1 | 4.5 |
| | `60fe46c` | 1 | 0 | 12.6 (16.3) | 33.5 | 3.81 | 19.3 (29.6) | 6.0 | 4.8 |
| | | 2 | 0 | 12.7 (16.5) | 34.6 | 3.83 | 19.8 (30.1) | 6.2 | 4.7 |
| | | 3 | 0 | 13.3 (17.3) | 33.6 | 3.81 | 19.3 (29.6) | 6.0 | 4.8 |

- The median p99 fell from 512 to **357 ms** on `shop`, and from 1,346 to **407 ms** on `helpdesk`. `ba81c77` varies up to threefold between runs, so the ratios are imprecise, but the ranges do not overlap.
- The target for each class is 1.15 times its roofline p99. By medians, `shop` meets it (0.81, 0.79, 1.08, 0.85, 0.95). `helpdesk` **misses it in W3** (0.87, 0.90, 1.19, 0.97, 1.04).
  The roofline excludes hedging, so a ratio can be below 1.
- A `shop` wake **misses** its targets of 4 ms of CPU and 1.2 MB, with 9.0 ms and 2.53 MB. It meets $20 per million only without the sleep.
- Worse than `ba81c77` on `shop`: 22% more GETs, 14% more dollars, and W4's p50 (295 against 280 ms, with 11.8 rounds against 10.3). The import took 10 s against 5 s.

## `8eedd37` against `87992f6`

`8eedd37` is demand paging with hedged requests, without wake packs or runahead. Another guest of CPU family 25. `shop` has 3,000 wakes (7 s) and `uuid` 2,000 (5 s),
so the p99 of W4 and W5 rests on 2 or 3 samples. "Late" is `87992f6` with `WAKEDB_HEDGE_LARGE_GETS_EARLY=false`. It ran twice and `uuid` once, each after the `shop` run of its seed.
No wake failed, no answer was wrong, and every wake was cold. The generator's p99 lateness was 0.18 to 0.40 ms.

| Schema | Build | Seed | All | W1 | W2 | W3 | W4 | W5 | Maximum |
|---|---|---|---|---|---|---|---|---|---|
| `shop` | Roofline | | 71 / 388 | 75 / 208 | 27 / 114 | 100 / 284 | 287 / 508 | 105 / 254 | |
| | `8eedd37` | 1 | 280 / 2,726 | 197 / 387 | 219 / 2,693 | 1,464 / 2,844 | 1,703 / 2,223 | 406 / 667 | 3,108 |
| | | 2 | 279 / 2,701 | 191 / 388 | 227 / 2,751 | 1,405 / 2,852 | 1,741 / 2,298 | 417 / 726 | 2,984 |
| | | 3 | 290 / 2,684 | 202 / 484 | 234 / 2,693 | 1,468 / 2,810 | 1,724 / 2,282 | 405 / 696 | 3,077 |
| | `87992f6` | 1 | 87 / 366 | 84 / 180 | 35 / 89 | 150 / 304 | 302 / 471 | 142 / 235 | 554 |
| | | 2 | 85 / 348 | 83 / 163 | 36 / 105 | 136 / 288 | 295 / 394 | 136 / 287 | 485 |
| | | 3 | 83 / 364 | 83 / 171 | 36 / 92 | 138 / 297 | 296 / 422 | 138 / 247 | 445 |
| | Late | 1 | 95 / 365 | 92 / 190 | 40 / 105 | 154 / 325 | 304 / 432 | 142 / 258 | 470 |
| | | 2 | 93 / 371 | 91 / 185 | 40 / 110 | 142 / 301 | 310 / 444 | 144 / 282 | 454 |
| `uuid` | Roofline | | 71 / 459 | 75 / 210 | 27 / 115 | 100 / 364 | 352 / 610 | 137 / 302 | |
| | `87992f6` | 3 | 471 / 3,599 | 322 / 2,944 | 224 / 3,540 | 709 / 3,792 | 960 / 4,219 | 448 / 3,775 | 4,398 |

| Schema | Build | Seed | Retries | Node CPU ms | GETs | MB | $ per million | Peak RSS GiB | Store cores |
|---|---|---|---|---|---|---|---|---|---|
| `shop` | `8eedd37` | 1 | 0 | 16.5 (17.5) | 56.1 | 1.62 | 28.4 (34.9) | 2.2 | 4.0 |
| | | 2 | 0 | 15.8 (16.6) | 55.4 | 1.66 | 28.1 (34.5) | 2.2 | 3.7 |
| | | 3 | 0 | 16.1 (17.0) | 55.1 | 1.62 | 27.9 (34.3) | 2.2 | 3.9 |
| | `87992f6` | 1 | 0 | 9.0 (11.4) | 30.7 | 2.56 | 18.3 (28.5) | 3.0 | 3.5 |
| | | 2 | 0 | 9.1 (11.8) | 28.9 | 2.55 | 17.6 (27.8) | 3.0 | 3.5 |
| | | 3 | 0 | 8.5 (10.8) | 29.7 | 2.56 | 17.8 (28.0) | 3.0 | 3.3 |
| | Late | 1 | 0 | 8.4 (10.9) | 29.2 | 1.53 | 17.6 (27.9) | 3.0 | 2.8 |
| | | 2 | 0 | 7.9 (10.3) | 27.3 | 1.53 | 16.9 (27.2) | 3.0 | 2.7 |
| `uuid` | `87992f6` | 3 | 699 | 25.4 (30.1) | 52.4 | 5.77 | 26.8 (36.9) | 5.7 | 5.0 |

- On `shop` the median p99 fell from 2,701 to **364 ms**, 7.4 times, and the mean serial rounds from 24 to 3.6. A wake reads 58% more bytes.
- **`uuid` overloads the node and misses every class's target.** At 25 ms per wake, 417 wakes/s need 10.6 cores. The node refused 699 requests, whose retries succeeded.
  Its p99 is therefore no steady state: expect a longer storm to be worse. It made 2.0 TLS handshakes per wake, against 0.45 on `shop`. No profile was taken.
- Late hedges of large GETs save 40% of the bytes and 8 to 13% of the CPU. They add 8 ms to the p50, and 10 to 22 ms to W1's p99.
