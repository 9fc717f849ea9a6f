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
