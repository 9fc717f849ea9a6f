# The targets on the `s3` profile

## Problem

Each change was measured by itself, on different commits and VMs. These runs measure one commit, `e00971a`, beside release 0.1.0 (`ba81c77`).

## Method

Ten VMs with 8 AMD EPYC virtual cores and 32 GiB, each a whole rig on loopback with [these variables](earlier-figures.md#method). The node has 4 cores, so 208 wakes/s is
the target's load per core. The VMs are slow, their memory is backed on demand, and their OpenSSL configuration prefers P-384, which was not overridden.
`ba81c77` used the system's OpenSSL 3.0, and the new code its bundled 3.5.

All runs of one name shared a VM, and each had a new cluster, except in W6. Every finished run is listed. `pilot` is a build from near `3ed1d04` that was used to choose the rates,
and it supplied the store and generator before 15:59. Many runs of `ba81c77` precede those of `e00971a` instead of alternating, and many names have fewer than three runs per build.
A class's p99 rests on 200 to 1,500 samples. Times are in ms. No answer was wrong.

| Run | Arguments of `bench/run` |
|---|---|
| wake-NAME-RATE | `SCHEMA=NAME` or `--profile NAME`; `wake-storm --rate RATE --count 3000`, or 5000 at 208/s |
| w6 | The same at 75/s, with both sources on one cluster |
| w7 | `wake-storm --count 20000 --rate 334 --mix 30,30,0,0,10 --background-reads 5000 --background-commits 500`. No profile is `s3` with one partition, so `NODE_BINARY` was a script that appends `/p` to each `s3://` argument. |
| cold-sql, held-out | `cold-sql --timeout-seconds 15 --seed N`, and with `--held-out`. After a timeout, a ratio is a lower limit. |
| cold-storm-RATE | `cold-storm --rate RATE --spike-factor 4`, with a `--count` of 40 × RATE |
| q3; p1; warm-sql | `cold-writes`; `misses --rate 5000`; `warm-sql` |
| c1; c2 | `SIZE=50MB`; `commits --databases 500 --rate 1667 --keys 16`; `commits --databases 1 --rate 10000` |
| r1 | `SIZE=50MB STORE_CPUS=4 GENERATOR_CPUS=4-7`; `reads --databases 500 --keys 64 --threads 4` |
| r2 | `SIZE=50MB REGIONS=us,eu RTT_MS=150 THREADS=2 STORE_CPUS=4-5 GENERATOR_CPUS=6-7`; `replicas --threads 2` |
| f2-scan; f2-cold; f2-cte | `noisy-neighbor`; with `--noise cold`; with `--noise cte --connections 600` |
| f2-cold60 | `WAKEDB_MEMORY_LIMIT=2GiB`; `noisy-neighbor --noise cold --noisy-databases 60 --connections 60` |
| m1-rss | `WAKEDB_MEMORY_LIMIT=1GiB`; `noisy-neighbor --noise heap,result,body,write --noisy-databases 64 --connections 16` |
| m1-idle | `SCHEMA=wide SIZE=200MB`; `idle-memory`. The run of `ba81c77` is invalid, because databases slept. |
| m1-idle-full-cache | The same with `WAKEDB_MEMORY_CACHE_BYTES=1GiB WAKEDB_IDLE_TIMEOUT=10m` and `--databases 1000` |

These figures of the manual come from other entries:

| Target | Entry | Code |
|---|---|---|
| W8 | [regions.md](regions.md), the median of four runs | Up to `ca026d5`, which recorded it |
| X1 | [peak-workload.md](peak-workload.md) | `d379ea4` |
| X2 | [scheduler.md](scheduler.md) | Recorded in `b1ff6f8` |
| F1 | [takeover-cost.md](takeover-cost.md), last row | Recorded in `60fe46c` |
| `cold-deploy` | On 5 node cores, all answered in 60.1 s, 157 / 485. [`ba81c77`](cold-sql-benchmark.md) had 4 cores of another VM. | Recorded in `ef4701d` |

## Findings

- **W6 after a history has no result.** Writes began to fail with 429 within nine minutes, and the run was stopped after 1,100 s. The next runs showed that the store
  could not write to its 16 GiB tmpfs, so we infer that it had filled. The four later runs on that cluster failed in set-up.
- **W7 misses at its start.** See the p99 by 5 s. The cause was not investigated.
- **Most misses of Q2 take about as long as their node CPU time:** 4.5 and 4.6 s for the 5,000-row `DELETE`, 1.3 and 1.1 s for `relation-filter-some`.
  [An earlier run](layer-layout.md) with seed 1, which tuning used, had 86% within the bound on another VM. These runs do not separate the seed, the VM and later commits.
- The held-out applications ran at 2 GB for the first time, without an error or timeout on the new code.
- The set-up of `replicas` retries 2,000 to 3,300 writes on the new code, and none on `ba81c77`.
- `exit=124` is the runner's timeout. In f2-cold, `ba81c77` was slow in its quiet phases too, so its ratios mean nothing.

## Wake storms

| Run | Build | Start | Seed | p50 / p99 | W1 to W5 p99 | Retries / failed | CPU ms | GETs | MB | Store cores | Lateness p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| wake-chat-208 | pilot | 15:42 | 1409956062 | 1,720 / 16,509 | 15,804 / 16,744 / 16,509 / 17,012 / 15,804 | 11,513 / 0 | 24.4 | 37.8 | 3.43 | 1.62 | 2.04 |
| wake-chat-208 | ba81c77 | 15:48 | 2580680851 | 11,140 / 40,131 | 40,534 / 39,057 / 39,460 / 42,950 / 39,997 | 39,514 / 0 | 38.0 | 52.4 | 4.17 | 1.60 | 3.33 |
| wake-chat-208 | e00971a | 16:11 | 1892397991 | 482 / 9,764 | 9,664 / 9,597 / 9,798 / 10,133 / 10,301 | 4,440 / 0 | 21.7 | 36.3 | 3.34 | 1.81 | 3.30 |
| wake-chat-208 | e00971a | 16:18 | 1617397316 | 240 / 3,993 | 3,976 / 3,708 / 3,834 / 4,463 / 3,775 | 1,042 / 0 | 18.5 | 40.5 | 3.65 | 2.00 | 0.62 |
| wake-chat-75 | ba81c77 | 15:54 | 4104302276 | 141 / 1,497 | 1,095 / 1,055 / 1,426 / 2,273 / 1,208 | 10 / 0 | 32.7 | 42.1 | 4.54 | 1.13 | 0.96 |
| wake-chat-75 | e00971a | 16:02 | 2638224419 | 121 / 730 | 282 / 178 / 515 / 872 / 344 | 0 / 0 | 29.9 | 55.2 | 3.66 | 1.25 | 2.05 |
| wake-chat-75 | ba81c77 | 16:07 | 2462703910 | 112 / 921 | 447 / 325 / 694 / 1,149 / 923 | 0 / 0 | 29.2 | 46.5 | 4.91 | 1.04 | 0.42 |
| wake-chat-75 | e00971a | 16:16 | 522296655 | 115 / 688 | 224 / 119 / 394 / 793 / 310 | 0 / 0 | 26.8 | 54.7 | 3.60 | 1.34 | 3.51 |
| wake-chat-75 | e00971a | 16:24 | 1325061393 | 106 / 583 | 191 / 96.2 / 364 / 694 / 295 | 0 / 0 | 19.7 | 60.2 | 3.62 | 0.96 | 0.41 |
| wake-documents-208 | pilot | 15:39 | 3616972558 | 338 / 6,157 | 6,057 / 5,486 / 6,375 / 7,583 / 5,889 | 2,510 / 0 | 18.3 | 23.4 | 3.14 | 1.44 | 3.73 |
| wake-documents-208 | ba81c77 | 15:44 | 3277760611 | 5,352 / 29,125 | 29,058 / 29,259 / 28,723 / 29,192 / 30,132 | 24,209 / 0 | 29.1 | 33.7 | 2.51 | 1.33 | 3.33 |
| wake-documents-208 | e00971a | 16:09 | 2924967401 | 171 / 1,518 | 1,464 / 1,359 / 1,535 / 1,908 / 1,611 | 125 / 0 | 16.0 | 27.5 | 3.57 | 1.50 | 0.87 |
| wake-documents-208 | e00971a | 16:20 | 1060384875 | 146 / 1,653 | 1,770 / 1,535 / 1,653 / 1,699 / 1,837 | 116 / 0 | 15.9 | 29.3 | 3.60 | 1.66 | 0.94 |
| wake-documents-75 | ba81c77 | 15:51 | 3103580929 | 123 / 772 | 521 / 474 / 673 / 1,166 / 474 | 0 / 0 | 26.6 | 37.9 | 3.36 | 0.96 | 1.16 |
| wake-documents-75 | e00971a | 15:59 | 1492586608 | 104 / 457 | 196 / 138 / 302 / 568 / 274 | 0 / 0 | 23.1 | 32.0 | 3.62 | 1.01 | 2.72 |
| wake-documents-75 | ba81c77 | 16:04 | 2338827025 | 136 / 814 | 434 / 357 / 640 / 1,091 / 420 | 6 / 0 | 28.0 | 33.4 | 2.96 | 0.98 | 2.17 |
| wake-documents-75 | e00971a | 16:13 | 23737881 | 99.9 / 450 | 186 / 112 / 304 / 562 / 268 | 0 / 0 | 20.1 | 31.2 | 3.63 | 0.97 | 3.75 |
| wake-documents-75 | e00971a | 16:22 | 3021632744 | 89.1 / 392 | 169 / 99.4 / 257 / 480 / 282 | 0 / 0 | 14.7 | 33.1 | 3.68 | 0.66 | 0.70 |
| wake-documents-75 | ba81c77 | 16:26 | 1293223202 | 112 / 696 | 357 / 247 / 547 / 916 / 354 | 0 / 0 | 22.9 | 38.5 | 3.31 | 0.88 | 0.72 |
| wake-helpdesk-208 | pilot | 15:43 | 432087610 | 422 / 7,332 | 6,543 / 7,130 / 7,869 / 7,869 / 7,382 | 3,973 / 0 | 20.1 | 25.9 | 3.72 | 1.70 | 3.93 |
| wake-helpdesk-208 | ba81c77 | 15:47 | 2344545484 | 6,744 / 33,219 | 33,219 / 33,018 / 33,622 / 32,481 / 34,762 | 28,540 / 0 | 32.6 | 32.2 | 2.73 | 1.42 | 2.92 |
| wake-helpdesk-208 | e00971a | 16:06 | 1985734453 | 148 / 650 | 446 / 367 / 642 / 826 / 602 | 0 / 0 | 15.0 | 29.0 | 3.61 | 1.64 | 0.80 |
| wake-helpdesk-208 | e00971a | 16:14 | 415861272 | 151 / 698 | 504 / 434 / 705 / 900 / 650 | 0 / 0 | 15.8 | 28.3 | 3.61 | 1.79 | 1.92 |
| wake-helpdesk-208 | e00971a | 16:25 | 4232630454 | 189 / 1,799 | 1,917 / 1,766 / 1,564 / 1,900 / 1,523 | 259 / 0 | 16.5 | 25.0 | 3.03 | 1.80 | 3.61 |
| wake-helpdesk-75 | ba81c77 | 15:52 | 345617847 | 130 / 665 | 448 / 380 / 600 / 986 / 665 | 0 / 0 | 31.3 | 32.8 | 3.85 | 1.10 | 1.72 |
| wake-helpdesk-75 | e00971a | 15:59 | 1679567543 | 110 / 429 | 201 / 135 / 339 / 536 / 288 | 0 / 0 | 24.8 | 37.1 | 3.83 | 0.96 | 0.86 |
| wake-helpdesk-75 | ba81c77 | 16:03 | 1730816501 | 118 / 1,233 | 1,212 / 587 / 1,317 / 1,594 / 1,321 | 40 / 0 | 26.3 | 36.2 | 3.84 | 0.91 | 0.83 |
| wake-helpdesk-75 | e00971a | 16:09 | 358030487 | 98.8 / 387 | 172 / 91.8 / 271 / 467 / 266 | 0 / 0 | 17.5 | 38.3 | 3.89 | 0.83 | 0.43 |
| wake-helpdesk-75 | e00971a | 16:16 | 3451985246 | 99.9 / 402 | 166 / 109 / 298 / 501 / 274 | 0 / 0 | 19.1 | 37.2 | 3.86 | 0.97 | 1.63 |
| wake-helpdesk-75 | ba81c77 | 16:19 | 912296425 | 122 / 669 | 451 / 344 / 661 / 1,032 / 566 | 1 / 0 | 27.9 | 30.9 | 3.42 | 1.04 | 1.01 |
| wake-metering-208 | pilot | 15:45 | 932711368 | 209 / 1,921 | 2,366 / 1,644 / 2,013 / 2,059 / 1,774 | 347 / 0 | 17.2 | 25.9 | 2.68 | 1.61 | 2.53 |
| wake-metering-208 | ba81c77 | 15:50 | 4289251721 | 856 / 11,476 | 10,133 / 12,247 / 11,543 / 11,073 / 10,972 | 3,838 / 0 | 20.9 | 30.5 | 1.57 | 1.46 | 2.19 |
| wake-metering-208 | e00971a | 16:08 | 2773742090 | 142 / 654 | 364 / 294 / 521 / 799 / 462 | 0 / 0 | 14.0 | 31.8 | 2.84 | 1.63 | 0.87 |
| wake-metering-208 | e00971a | 16:12 | 277741688 | 166 / 2,701 | 2,676 / 2,567 / 2,676 / 3,163 / 2,835 | 451 / 0 | 14.4 | 28.6 | 2.45 | 1.64 | 4.55 |
| wake-metering-208 | e00971a | 16:23 | 2092987385 | 143 / 778 | 503 / 422 / 690 / 967 / 665 | 0 / 0 | 13.8 | 33.2 | 2.86 | 1.79 | 2.00 |
| wake-metering-75 | ba81c77 | 15:54 | 1333702711 | 113 / 667 | 414 / 296 / 654 / 979 / 549 | 5 / 0 | 19.7 | 34.1 | 1.58 | 0.81 | 0.52 |
| wake-metering-75 | e00971a | 16:01 | 4091010275 | 115 / 461 | 181 / 98.3 / 276 / 523 / 293 | 0 / 0 | 20.5 | 37.6 | 2.89 | 0.88 | 0.57 |
| wake-metering-75 | ba81c77 | 16:04 | 4213989416 | 107 / 556 | 279 / 155 / 549 / 789 / 423 | 0 / 0 | 17.2 | 37.4 | 1.72 | 0.72 | 0.53 |
| wake-metering-75 | e00971a | 16:11 | 1558435661 | 105 / 435 | 177 / 89.9 / 255 / 497 / 268 | 0 / 0 | 14.3 | 36.5 | 2.90 | 0.75 | 0.63 |
| wake-metering-75 | e00971a | 16:17 | 2920593163 | 109 / 451 | 180 / 90.7 / 253 / 511 / 289 | 0 / 0 | 17.3 | 37.2 | 2.91 | 0.91 | 0.96 |
| wake-metering-75 | ba81c77 | 16:21 | 556283383 | 107 / 602 | 385 / 241 / 585 / 984 / 398 | 2 / 0 | 19.5 | 38.4 | 1.72 | 0.87 | 1.12 |
| wake-s3-correlated-208 | ba81c77 | 15:45 | 1444151692 | 1,170 / 11,341 | 11,710 / 11,643 / 11,476 / 11,140 / 11,006 | 4,242 / 0 | 19.4 | 19.6 | 1.85 | 1.32 | 2.92 |
| wake-s3-correlated-208 | e00971a | 16:06 | 666426643 | 122 / 543 | 260 / 189 / 481 / 642 / 365 | 0 / 0 | 12.0 | 29.0 | 2.63 | 1.53 | 1.47 |
| wake-s3-correlated-208 | e00971a | 16:17 | 1886606765 | 125 / 562 | 279 / 202 / 472 / 635 / 348 | 0 / 0 | 12.5 | 28.4 | 2.62 | 1.73 | 3.16 |
| wake-s3-correlated-208 | e00971a | 16:27 | 2201258322 | 120 / 541 | 287 / 180 / 479 / 688 / 322 | 0 / 0 | 12.4 | 29.2 | 2.63 | 1.70 | 2.24 |
| wake-s3-correlated-75 | ba81c77 | 15:51 | 3536754748 | 116 / 535 | 315 / 201 / 661 / 761 / 373 | 0 / 0 | 21.8 | 26.7 | 2.76 | 0.85 | 1.82 |
| wake-s3-correlated-75 | e00971a | 16:08 | 1114069520 | 108 / 479 | 239 / 126 / 412 / 610 / 288 | 0 / 0 | 14.4 | 31.6 | 2.66 | 0.71 | 0.84 |
| wake-s3-correlated-75 | e00971a | 16:19 | 1144313137 | 112 / 519 | 230 / 145 / 434 / 610 / 334 | 0 / 0 | 16.1 | 31.2 | 2.66 | 0.91 | 2.60 |
| wake-s3-slow-208 | ba81c77 | 15:47 | 2263695159 | 2,013 / 15,234 | 15,133 / 16,140 / 14,093 / 15,167 / 13,455 | 7,451 / 0 | 21.4 | 18.9 | 1.76 | 1.28 | 3.64 |
| wake-s3-slow-208 | e00971a | 16:09 | 875338660 | 158 / 625 | 303 / 170 / 497 / 724 / 347 | 0 / 0 | 11.4 | 28.9 | 2.52 | 1.51 | 1.22 |
| wake-s3-slow-208 | e00971a | 16:21 | 1418652034 | 160 / 663 | 315 / 240 / 547 / 763 / 353 | 0 / 0 | 11.7 | 28.0 | 2.52 | 1.58 | 1.81 |
| wake-s3-slow-75 | ba81c77 | 15:53 | 593757214 | 161 / 1,170 | 1,179 / 1,170 / 1,271 / 1,523 / 694 | 36 / 0 | 22.6 | 23.8 | 2.52 | 0.84 | 2.06 |
| wake-s3-slow-75 | e00971a | 16:11 | 1895236138 | 152 / 1,372 | 1,258 / 1,200 / 1,397 / 1,703 / 1,288 | 76 / 0 | 14.1 | 29.0 | 2.40 | 0.69 | 0.66 |
| wake-s3-slow-75 | e00971a | 16:22 | 4240246927 | 150 / 1,418 | 1,300 / 1,187 / 1,535 / 2,676 / 1,380 | 90 / 0 | 12.6 | 28.1 | 2.40 | 0.64 | 0.44 |
| wake-shop-208 | pilot | 15:39 | 2254160085 | 109 / 438 | 266 / 171 / 454 / 524 / 345 | 0 / 0 | 13.5 | 25.5 | 2.48 | 1.41 | 2.00 |
| wake-shop-208 | ba81c77 | 15:41 | 635045368 | 921 / 9,194 | 9,529 / 8,959 / 9,328 / 8,355 / 9,764 | 3,143 / 0 | 20.9 | 21.5 | 2.19 | 1.32 | 2.94 |
| wake-shop-208 | ba81c77 | 15:55 | 571995517 | 2,307 / 17,247 | 17,381 / 17,381 / 16,509 / 16,408 / 18,119 | 9,760 / 0 | 23.0 | 24.4 | 2.26 | 1.42 | 3.74 |
| wake-shop-208 | e00971a | 15:59 | 3275968994 | 120 / 496 | 257 / 192 / 456 / 591 / 355 | 0 / 0 | 14.2 | 25.8 | 2.49 | 1.60 | 2.17 |
| wake-shop-208 | ba81c77 | 16:01 | 1047536008 | 944 / 10,503 | 10,368 / 10,570 / 10,503 / 10,905 / 10,201 | 3,874 / 0 | 20.6 | 17.8 | 1.57 | 1.19 | 2.74 |
| wake-shop-208 | e00971a | 16:13 | 4006964810 | 95.2 / 414 | 235 / 150 / 362 / 537 / 312 | 0 / 0 | 11.1 | 27.9 | 2.52 | 1.54 | 1.53 |
| wake-shop-208 | e00971a | 16:24 | 3261122514 | 95.2 / 400 | 196 / 131 / 352 / 478 / 258 | 0 / 0 | 11.4 | 29.1 | 2.53 | 1.55 | 1.43 |
| wake-shop-75 | ba81c77 | 15:43 | 2669114096 | 96.7 / 427 | 264 / 163 / 485 / 600 / 308 | 0 / 0 | 22.0 | 25.5 | 2.58 | 0.80 | 2.31 |
| wake-shop-75 | pilot | 15:49 | 696600352 | 88.9 / 361 | 178 / 100 / 323 / 425 / 243 | 0 / 0 | 16.7 | 28.8 | 2.52 | 0.75 | 1.46 |
| wake-shop-75 | e00971a | 16:03 | 572463084 | 83.1 / 370 | 163 / 90.2 / 290 / 434 / 266 | 0 / 0 | 14.7 | 29.1 | 2.53 | 0.73 | 1.24 |
| wake-shop-75 | ba81c77 | 16:05 | 3006073815 | 89.9 / 395 | 237 / 137 / 444 / 484 / 310 | 0 / 0 | 18.9 | 25.5 | 2.64 | 0.78 | 0.93 |
| wake-shop-75 | e00971a | 16:14 | 35924789 | 86.0 / 371 | 168 / 102 / 311 / 479 / 285 | 0 / 0 | 12.5 | 29.2 | 2.49 | 0.70 | 1.05 |
| wake-shop-75 | ba81c77 | 16:16 | 258532348 | 91.8 / 398 | 241 / 156 / 401 / 485 / 326 | 1 / 0 | 18.0 | 26.0 | 2.60 | 0.76 | 0.47 |
| wake-shop-75 | e00971a | 16:25 | 3303524912 | 83.1 / 354 | 171 / 86.5 / 284 / 415 / 261 | 0 / 0 | 13.5 | 30.3 | 2.56 | 0.73 | 0.48 |
| wake-uuid-208 | pilot | 15:40 | 738354330 | 8,825 / 35,970 | 32,414 / 33,018 / 40,131 / 35,836 / 33,420 | 36,818 / 0 | 38.4 | 73.7 | 3.27 | 1.26 | 5.5 |
| wake-uuid-208 | ba81c77 | 15:45 | No report: exit=124 seconds=300 |  |  |  |  |  |  |  |  |
| wake-uuid-208 | e00971a | 16:08 | 2734004497 | 10,402 / 39,863 | 37,715 / 37,581 / 42,950 / 39,863 / 39,594 | 48,320 / 0 | 37.9 | 47.5 | 4.31 | 1.53 | 3.40 |
| wake-uuid-208 | e00971a | 16:21 | 1629812600 | 5,151 / 31,608 | 29,796 / 30,669 / 33,823 / 32,145 / 30,870 | 30,764 / 0 | 34.3 | 50.0 | 4.50 | 1.67 | 2.42 |
| wake-uuid-50 | e00971a | 15:59 | 605955405 | 140 / 675 | 241 / 152 / 570 / 778 / 308 | 0 / 0 | 37.0 | 79.0 | 5.3 | 0.97 | 0.51 |
| wake-uuid-50 | ba81c77 | 16:03 | 413720846 | 152 / 1,250 | 1,170 / 742 / 1,346 / 1,963 / 1,338 | 24 / 0 | 41.3 | 113 | 4.72 | 1.09 | 0.48 |
| wake-uuid-50 | e00971a | 16:15 | 709933117 | 145 / 715 | 257 / 185 / 638 / 843 / 322 | 0 / 0 | 43.3 | 76.1 | 5.3 | 1.09 | 0.61 |
| wake-uuid-50 | e00971a | 16:25 | 3706443838 | 139 / 684 | 235 / 171 / 589 / 868 / 329 | 0 / 0 | 38.7 | 76.1 | 5.3 | 1.05 | 0.58 |
| wake-uuid-75 | ba81c77 | 15:54 | 3957757491 | 522 / 5,151 | 4,748 / 4,379 / 5,335 / 5,687 / 4,815 | 391 / 0 | 47.4 | 100 | 4.88 | 1.54 | 2.06 |
| wake-wide-208 | pilot | 15:43 | 3225026673 | 397 / 10,805 | 10,905 / 9,563 / 10,570 / 12,314 / 11,039 | 5,102 / 0 | 21.4 | 25.6 | 3.65 | 1.77 | 3.23 |
| wake-wide-208 | ba81c77 | 15:50 | 2416035903 | 30,266 / 60,130 | 60,005 / 60,008 / 60,003 / 61,874 / 60,005 | 93,043 / 941 | 40.4 | 33.0 | 2.28 | 1.19 | 1.93 |
| wake-wide-208 | e00971a | 16:12 | 3512314964 | 224 / 822 | 589 / 431 / 868 / 1,023 / 610 | 0 / 0 | 16.4 | 23.2 | 2.89 | 1.81 | 3.29 |
| wake-wide-208 | e00971a | 16:19 | 547181686 | 210 / 1,942 | 1,783 / 1,627 / 1,984 / 2,231 / 1,703 | 297 / 0 | 16.5 | 23.1 | 2.75 | 1.77 | 2.52 |
| wake-wide-75 | e00971a | 16:02 | 720083296 | 112 / 398 | 218 / 85.2 / 324 / 475 / 293 | 0 / 0 | 17.7 | 36.9 | 3.42 | 0.83 | 0.40 |
| wake-wide-75 | ba81c77 | 16:06 | 1029566197 | 130 / 627 | 466 / 328 / 751 / 724 / 513 | 11 / 0 | 26.7 | 46.5 | 3.99 | 1.01 | 0.57 |
| wake-wide-75 | e00971a | 16:18 | 991196427 | 112 / 411 | 211 / 99.9 / 316 / 506 / 301 | 0 / 0 | 19.4 | 35.9 | 3.38 | 0.92 | 0.38 |

## W6

| Run | Build | Start | Seed | p50 / p99 | W1 to W5 p99 | Retries / failed | CPU ms | GETs | MB | Store cores | Lateness p99 | History writes / failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| w6-20GB | e00971a | 15:59 | 1277520238 | 106 / 448 | 210 / 105 / 393 / 510 / 299 | 0 / 0 | 20.3 | 39.4 | 4.29 | 0.94 | 0.53 |  |
| w6-20GB | e00971a | 16:05 | 3455109825 | 110 / 448 | 201 / 114 / 403 / 522 / 297 | 0 / 0 | 21.5 | 39.7 | 4.30 | 0.97 | 0.86 |  |
| w6-20GB | e00971a | 16:08 | 3381237329 | 110 / 440 | 214 / 117 / 379 / 520 / 319 | 0 / 0 | 20.8 | 37.8 | 4.23 | 1.00 | 0.95 |  |
| w6-20GB | ba81c77 | 16:11 | 1213585364 | 117 / 552 | 260 / 261 / 619 / 761 / 472 | 2 / 0 | 24.9 | 38.8 | 3.62 | 0.98 | 0.46 |  |
| w6-20GB | ba81c77 | 16:15 | 2160413290 | 121 / 589 | 402 / 202 / 688 / 765 / 424 | 0 / 0 | 28.3 | 37.3 | 3.71 | 1.09 | 0.54 |  |
| w6-20GB | ba81c77 | 16:19 | 2735965321 | 130 / 824 | 541 / 358 / 830 / 1,028 / 573 | 14 / 0 | 29.0 | 34.3 | 3.56 | 1.10 | 1.73 |  |
| w6-2GB | e00971a | 16:04 | 2508989814 | 82.6 / 350 | 163 / 89.7 / 279 / 430 / 253 | 0 / 0 | 11.6 | 29.3 | 2.55 | 0.62 | 0.59 |  |
| w6-2GB | e00971a | 16:07 | 1100260213 | 88.1 / 368 | 174 / 90.2 / 283 / 444 / 248 | 0 / 0 | 11.8 | 31.3 | 2.56 | 0.64 | 0.49 |  |
| w6-2GB | e00971a | 16:09 | 1196953972 | 84.4 / 354 | 169 / 96.7 / 283 / 432 / 275 | 0 / 0 | 11.8 | 29.8 | 2.54 | 0.61 | 0.48 |  |
| w6-2GB | ba81c77 | 16:14 | 1837123326 | 86.5 / 350 | 197 / 114 / 428 / 457 / 304 | 0 / 0 | 13.2 | 26.5 | 2.61 | 0.60 | 0.38 |  |
| w6-2GB | ba81c77 | 16:17 | 1736708637 | 90.4 / 406 | 244 / 113 / 431 / 585 / 418 | 0 / 0 | 15.8 | 25.9 | 2.62 | 0.72 | 1.07 |  |
| w6-2GB | ba81c77 | 16:21 | 1281899000 | 86.2 / 336 | 196 / 103 / 349 / 419 / 274 | 0 / 0 | 10.0 | 27.9 | 2.65 | 0.44 | 0.24 |  |
| w6-base | e00971a | 16:02 | 2376269411 | 89.7 / 367 | 166 / 112 / 298 / 473 / 265 | 0 / 0 | 16.6 | 29.5 | 2.52 | 0.70 | 1.61 |  |
| w6-base | e00971a | 16:22 | No report: exit=1 seconds=60 |  |  |  |  |  |  |  |  |  |
| w6-base | e00971a | 16:23 | No report: exit=1 seconds=56 |  |  |  |  |  |  |  |  |  |
| w6-history | e00971a | 16:03 | No report: exit=124 seconds=1100 |  |  |  |  |  |  |  |  |  |
| w6-history | e00971a | 16:23 | No report: exit=1 seconds=0 |  |  |  |  |  |  |  |  |  |
| w6-history | e00971a | 16:24 | No report: exit=1 seconds=0 |  |  |  |  |  |  |  |  |  |

## W7

| Run | Build | Start | Seed | p50 / p99 | Retries / failed | CPU ms | GETs | MB | Store cores | Lateness p99 | Commit p99 before / during | p99 by 5 s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| w7 | e00971a | 16:04 | 2166659712 | 81.8 / 1,783 | 755 / 0 | 8.5 | 10.2 | 2.38 | 1.44 | 0.24 | 100 / 110 | 3,758 2,349 213 345 375 203 227 207 231 273 219 250 |
| w7 | ba81c77 | 16:12 | 2483827038 | 2,143 / 22,951 | 48,794 / 0 | 11.8 | 8.9 | 1.19 | 1.37 | 7.0 | 100 / 1,262 | 13,824 12,650 18,858 27,112 29,327 27,515 25,367 21,676 16,609 12,314 8,959 4,664 1,275 |
| w7 | e00971a | 16:21 | 2700717329 | 80.2 / 1,212 | 249 / 0 | 8.6 | 10.3 | 2.38 | 1.47 | 0.25 | 98.0 / 106 | 2,684 1,221 219 279 221 221 359 223 215 217 214 231 177 |

## Q1 and Q2

| Run | Build | Start | Seed | Q1 % / at ideal time | Q2 % | Mean / worst ratio | Worst | Timeouts |
|---|---|---|---|---|---|---|---|---|
| cold-sql | ba81c77 | 15:40 | 2 | 51.9 / 90.4 | 47.7 | 1.51 / 28.8 | commerce/migrate-drop-column | 10 |
| cold-sql | ba81c77 | 15:49 | 3 | 51.9 / 92.3 | 52.3 | 1.38 / 28.4 | commerce/migrate-drop-column | 8 |
| cold-sql | e00971a | 15:59 | 2 | 67.3 / 92.3 | 72.3 | 0.75 / 3.84 | commerce/retention-delete-5000 | 1 |
| cold-sql | e00971a | 16:03 | 3 | 75 / 92.3 | 67.7 | 0.74 / 4.10 | commerce/retention-delete-5000 | 1 |
| cold-sql | e00971a | 16:05 | 4 | 76.9 / 92.3 | 80 | 0.62 / 2.24 | commerce/retention-delete-5000 | 1 |
| cold-sql | ba81c77 | 16:14 | 4 | 57.7 / 92.3 | 53.8 | 1.33 / 25.3 | commerce/migrate-drop-column | 8 |
| held-out | ba81c77 | 15:38 | 2 | 80 / 96.7 | 68.4 | 0.92 / 23.5 | assistant/backfill-last-active | 3 |
| held-out | ba81c77 | 15:51 | 3 | 80 / 96.7 | 68.4 | 0.97 / 18.1 | assistant/backfill-last-active | 3 |
| held-out | ba81c77 | 15:53 | 4 | 83.3 / 96.7 | 71.1 | 0.88 / 21.5 | assistant/backfill-last-active | 3 |
| held-out | e00971a | 15:59 | 2 | 93.3 / 96.7 | 94.7 | 0.47 / 1.17 | campus/grading-queue | 0 |
| held-out | e00971a | 16:00 | 3 | 93.3 / 96.7 | 94.7 | 0.50 / 1.21 | campus/add-counter-cache | 0 |
| held-out | e00971a | 16:01 | 4 | 96.7 / 96.7 | 97.4 | 0.46 / 1.15 | campus/add-counter-cache | 0 |

## `cold-storm`

| Run | Build | Start | Seed | p50 / p99 | % within 450 | Retries / failed | Queries | CPU ms | GETs | MB |
|---|---|---|---|---|---|---|---|---|---|---|
| cold-storm-100 | e00971a | 16:04 | 3912204336 | 1,489 / 14,730 | 33.2 | 8,991 / 0 | 34 | 30.5 | 72.6 | 2.79 |
| cold-storm-100 | e00971a | 16:14 | 2027611354 | 3,112 / 26,575 | 27.2 | 18,769 / 0 | 34 | 34.8 | 71.7 | 2.82 |
| cold-storm-100 | e00971a | 16:20 | 2636519337 | 361 / 10,100 | 56.4 | 4,731 / 0 | 35 | 26.4 | 82.7 | 2.80 |
| cold-storm-100 | ba81c77 | 16:21 | 341647097 | 16,744 / 60,003 | 13.1 | 63,783 / 596 | 36 | 55.6 | 77.9 | 3.53 |
| cold-storm-208 | e00971a | 16:21 | 1393293617 | 14,261 / 58,385 | 8.2 | 150,520 / 38 | 36 | 29.0 | 61.3 | 2.21 |
| cold-storm-208 | ba81c77 | 16:24 | 3548985863 | 59,727 / 60,012 | 0.03 | 338,225 / 8,288 | 35 | 26.1 | 20.6 | 0.87 |
| cold-storm-25 | pilot | 15:41 | 2895158666 | 193 / 396 | 99.5 | 0 / 0 | 35 | 30.8 | 100 | 2.75 |
| cold-storm-25 | ba81c77 | 15:42 | 1597721380 | 281 / 1,246 | 76.2 | 8 / 0 | 35 | 50.0 | 92.1 | 4.39 |
| cold-storm-25 | ba81c77 | 15:53 | 3656232586 | 372 / 5,385 | 57.4 | 160 / 0 | 35 | 74.3 | 99.0 | 4.93 |
| cold-storm-25 | e00971a | 16:01 | 1546078865 | 197 / 452 | 98.9 | 0 / 0 | 36 | 38.0 | 110 | 2.81 |
| cold-storm-25 | ba81c77 | 16:07 | 3860775270 | 307 / 2,617 | 68.6 | 40 / 0 | 35 | 57.2 | 90.3 | 4.29 |
| cold-storm-25 | e00971a | 16:11 | 4131435669 | 196 / 452 | 98.9 | 0 / 0 | 35 | 37.1 | 109 | 2.90 |
| cold-storm-25 | e00971a | 16:17 | 214909414 | 194 / 373 | 99.8 | 0 / 0 | 35 | 32.3 | 112 | 2.95 |
| cold-storm-50 | ba81c77 | 15:49 | 3890383290 | 4,647 / 40,265 | 12.6 | 7,661 / 0 | 36 | 81.9 | 91.6 | 4.31 |
| cold-storm-50 | ba81c77 | 15:54 | 1418741601 | 5,822 / 37,581 | 11.6 | 9,357 / 0 | 35 | 75.3 | 83.5 | 3.93 |
| cold-storm-50 | e00971a | 16:02 | 1026857005 | 248 / 3,867 | 80.7 | 377 / 0 | 36 | 39.0 | 95.9 | 2.86 |
| cold-storm-50 | ba81c77 | 16:08 | 2227349636 | 8,036 / 39,997 | 20.1 | 9,829 / 0 | 35 | 70.9 | 84.1 | 3.98 |
| cold-storm-50 | e00971a | 16:12 | 2658725939 | 236 / 2,743 | 84.4 | 239 / 0 | 35 | 38.1 | 87.8 | 2.75 |
| cold-storm-50 | e00971a | 16:18 | 2059397503 | 212 / 684 | 92.7 | 0 / 0 | 35 | 30.9 | 97.3 | 2.79 |

## Q3

| Run | Build | Start | Seed | FTS5 per second / ratio to local | Large values, MB/s |
|---|---|---|---|---|---|
| q3 | ba81c77 | 15:40 | 1704328150 | 34.3 / 0.03 | 16.5 |
| q3 | ba81c77 | 15:52 | 1405244453 | 32.7 / 0.03 | 14.9 |
| q3 | e00971a | 15:59 | 3575822118 | 426 / 0.29 | 73.8 |
| q3 | ba81c77 | 16:06 | 1521426223 | 32.7 / 0.03 | 16.8 |
| q3 | e00971a | 16:10 | 3322190412 | 524 / 0.53 | 92.9 |
| q3 | e00971a | 16:16 | 674770863 | 674 / 0.55 | 90.4 |

## P1

| Run | Build | Start | Seed | Reads/s | µs / GETs / bytes per miss | p50 / p99 |
|---|---|---|---|---|---|---|
| p1 | pilot | 15:39 | 433260509 | 4,940 | 392 / 1.09 / 8,133 | 29.2 / 108 |
| p1 | ba81c77 | 15:40 | 3285777911 | 4,993 | 785 / 1.09 / 27,923 | 123 / 6,510 |
| p1 | ba81c77 | 15:52 | 3495830716 | 4,752 | 711 / 1.17 / 29,747 | 74.4 / 3,691 |
| p1 | ba81c77 | 15:54 | 1221668051 | 3,062 | 935 / 1.12 / 28,581 | 1,996 / 11,341 |
| p1 | e00971a | 15:59 | 2596386088 | 4,964 | 241 / 1.09 / 8,149 | 27.7 / 108 |
| p1 | e00971a | 16:08 | 3580544952 | 4,979 | 269 / 1.09 / 8,140 | 27.7 / 107 |
| p1 | e00971a | 16:17 | 443290335 | 4,958 | 232 / 1.09 / 8,140 | 27.5 / 107 |

## C1 and C2

| Run | Build | Start | Seed | Commits/s | p50 / p99 | Tail MiB | Node cores |
|---|---|---|---|---|---|---|---|
| c1 | ba81c77 | 15:38 | 1572346394 | 1,657 | 48.1 / 92.3 | 4.04 | 0.65 |
| c1 | pilot | 15:39 | 945494430 | 1,675 | 47.3 / 87.8 | 4.03 | 0.67 |
| c1 | ba81c77 | 15:50 | 3169265307 | 1,655 | 47.4 / 96.5 | 4.06 | 0.64 |
| c1 | e00971a | 16:00 | 255773106 | 1,651 | 47.7 / 133 | 4.04 | 0.55 |
| c1 | e00971a | 16:04 | 1928258172 | 1,671 | 48.1 / 87.6 | 4.02 | 0.80 |
| c1 | ba81c77 | 16:08 | 4116695411 | 1,648 | 49.0 / 89.7 | 4.03 | 0.77 |
| c1 | e00971a | 16:14 | 3633726183 | 1,637 | 48.9 / 97.5 | 4.03 | 0.87 |
| c1-express | ba81c77 | 15:45 | 2436620209 | 1,673 | 10.0 / 18.0 | 2.95 | 0.72 |
| c1-express | ba81c77 | 15:53 | 1494828722 | 1,666 | 9.9 / 17.5 | 2.45 | 0.70 |
| c1-express | e00971a | 16:02 | 2807817886 | 1,665 | 10.6 / 17.1 | 2.55 | 1.04 |
| c1-express | e00971a | 16:06 | 2795752640 | 1,664 | 11.0 / 18.2 | 2.94 | 1.08 |
| c1-express | ba81c77 | 16:11 | 3676913382 | 1,674 | 10.2 / 17.4 | 2.53 | 0.81 |
| c1-express | e00971a | 16:16 | 856239686 | 1,666 | 10.4 / 17.2 | 2.80 | 0.97 |
| c2 | ba81c77 | 15:39 | 208858244 | 9,971 | 66.3 / 488 | 8.7 | 1.60 |
| c2 | pilot | 15:40 | 913080572 | 9,962 | 58.9 / 119 | 7.1 | 1.75 |
| c2 | ba81c77 | 15:51 | 1868702948 | 10,002 | 66.8 / 659 | 8.6 | 1.51 |
| c2 | e00971a | 16:00 | 513146113 | 9,985 | 54.0 / 111 | 7.2 | 1.39 |
| c2 | e00971a | 16:04 | 986083669 | 9,920 | 66.3 / 157 | 8.1 | 1.97 |
| c2 | ba81c77 | 16:09 | 1822103708 | 9,772 | 85.2 / 587 | 6.8 | 1.84 |
| c2 | e00971a | 16:14 | 1785033162 | 9,967 | 57.7 / 115 | 6.5 | 1.58 |

## R1

| Run | Build | Start | Seed | Reads/s per core | Node / generator cores | p99 / lateness at half load |
|---|---|---|---|---|---|---|
| r1 | ba81c77 | 15:40 | 1784263674 | 37,404 | 3.91 / 3.61 | 3.16 / 1.65 |
| r1 | pilot | 15:41 | 1323460078 | 31,101 | 3.95 / 3.15 | 4.72 / 2.28 |
| r1 | ba81c77 | 15:51 | 502274848 | 39,558 | 3.98 / 3.59 | 1.80 / 0.98 |
| r1 | e00971a | 15:59 | 2141003757 | 61,992 | 3.99 / 3.21 | 78.6 / 76.5 |
| r1 | e00971a | 16:03 | 2090763782 | 24,330 | 3.91 / 3.06 | 6.2 / 2.74 |
| r1 | ba81c77 | 16:08 | 2720073704 | 32,329 | 3.93 / 3.65 | 3.67 / 2.05 |
| r1 | e00971a | 16:13 | 2241108886 | 30,337 | 3.95 / 3.34 | 12.8 / 7.0 |

## R2 and R3

| Run | Build | Start | Seed | Lag p99 over RTT / 2 | % by the replica | Retries in set-up |
|---|---|---|---|---|---|---|
| r2 | ba81c77 | 15:41 | 637999081 | 1,410 | 68.9 | 0 |
| r2 | pilot | 15:42 | 882570845 | 7.8 | 100 | 2,570 |
| r2 | ba81c77 | 15:52 | 1471181452 | 1,318 | 84.3 | 0 |
| r2 | e00971a | 16:01 | 3932284621 | 10.5 | 100 | 2,093 |
| r2 | e00971a | 16:05 | 2338361435 | 13.1 | 100 | 3,286 |
| r2 | ba81c77 | 16:09 | 182667066 | 96.4 | 99.4 | 0 |
| r2 | e00971a | 16:15 | 3449720143 | 9.1 | 100 | 2,322 |

## F2 and RSS

| Run | Build | Start | Seed | Reads p99 alone / beside | Commits p99 alone / beside | Wakes p99 alone / beside | Retries beside | Peak RSS MiB |
|---|---|---|---|---|---|---|---|---|
| f2-cold | ba81c77 | 15:49 | 2412467586 | 5,536 / 1,279 | 6,057 / 2,642 | 18,925 / 6,325 | 382 | 4,645 |
| f2-cold | e00971a | 16:01 | 2756461788 | 2.07 / 17.8 | 103 / 97.0 | 166 / 217 | 0 | 2,942 |
| f2-cold | e00971a | 16:09 | 3424933174 | 1.50 / 4.80 | 92.8 / 91.5 | 183 / 187 | 0 | 2,968 |
| f2-cold | e00971a | 16:19 | 425716060 | 1.09 / 2.76 | 92.0 / 94.1 | 175 / 186 | 0 | 2,942 |
| f2-cold60 | e00971a | 16:09 | 3380096615 | 48.6 / 85.7 | 210 / 401 | 285 / 684 | 54 | 1,475 |
| f2-cold60 | ba81c77 | 16:11 | No report: exit=124 seconds=151 |  |  |  |  |  |
| f2-cold60 | e00971a | 16:13 | 2959706841 | 5.7 / 39.8 | 123 / 151 | 239 / 292 | 0 | 1,525 |
| f2-cold60 | e00971a | 16:23 | 2393672303 | 2.20 / 34.2 | 126 / 148 | 185 / 319 | 0 | 1,520 |
| f2-cte | ba81c77 | 15:51 | 1836049760 | 4.41 / 379 | 92.5 / 321 | 219 / 1,573 | 44 | 6,719 |
| f2-cte | e00971a | 16:02 | 3417910396 | 1.12 / 5.8 | 92.8 / 92.0 | 192 / 217 | 0 | 4,238 |
| f2-cte | e00971a | 16:10 | 3845019888 | 1.72 / 8.6 | 98.3 / 95.4 | 180 / 180 | 0 | 4,488 |
| f2-cte | e00971a | 16:19 | 4029966121 | 3.30 / 9.5 | 96.7 / 94.4 | 175 / 187 | 0 | 4,532 |
| f2-scan | ba81c77 | 15:41 | 2949352914 | 12.6 / 11.9 | 196 / 109 | 292 / 223 | 0 | 3,437 |
| f2-scan | pilot | 15:42 | 413033392 | 6.9 / 11.6 | 95.4 / 132 | 185 / 234 | 0 | 2,626 |
| f2-scan | ba81c77 | 15:53 | 4225977424 | 2.01 / 7.4 | 105 / 113 | 175 / 215 | 0 | 3,475 |
| f2-scan | ba81c77 | 15:55 | 220175271 | 2.42 / 11.9 | 106 / 126 | 171 / 250 | 0 | 3,732 |
| f2-scan | e00971a | 16:00 | 2275209314 | 3.42 / 9.6 | 97.5 / 142 | 175 / 174 | 0 | 2,608 |
| f2-scan | e00971a | 16:09 | 875413561 | 1.13 / 2.81 | 95.7 / 128 | 184 / 172 | 0 | 2,876 |
| f2-scan | e00971a | 16:18 | 516913454 | 1.86 / 3.24 | 92.3 / 109 | 163 / 170 | 0 | 2,688 |
| m1-rss | ba81c77 | 15:52 | 3749203529 | 22.5 / 241 | 138 / 579 | 267 / 1,355 | 21 | 873 |
| m1-rss | e00971a | 16:03 | 910906359 | 4.10 / 108 | 170 / 308 | 176 / 246 | 3 | 866 |
| m1-rss | e00971a | 16:11 | 821765228 | 4.33 / 58.3 | 184 / 283 | 169 / 256 | 6 | 923 |
| m1-rss | e00971a | 16:20 | 2045474099 | 6.7 / 222 | 193 / 338 | 177 / 297 | 0 | 833 |

## Idle memory

| Run | Build | Start | Seed | KiB per database |
|---|---|---|---|---|
| m1-idle | ba81c77 | 15:44 | 2940174349 | 1,412 |
| m1-idle | pilot | 15:44 | 2647486143 | 386 |
| m1-idle-full-cache | ba81c77 | 15:49 | 585391839 | 695 |
| m1-idle-full-cache | ba81c77 | 15:55 | 2597782271 | 708 |
| m1-idle-full-cache | e00971a | 16:02 | 2023927474 | 187 |
| m1-idle-full-cache | e00971a | 16:06 | 4228067029 | 281 |
| m1-idle-full-cache | ba81c77 | 16:11 | 737493413 | 655 |
| m1-idle-full-cache | e00971a | 16:16 | 3728554314 | 223 |

## `warm-sql`

| Run | Build | Start | Seed | Statement ratio: mean / max / cases over 2 | Request ratio | Over 2 |
|---|---|---|---|---|---|---|
| warm-sql | ba81c77 | 15:45 | 214305293 | 1.29 / 32.8 / 8 | 1.60 | constant, count_distinct, in_subquery, deep_offset, scattered_update, copy_table, temporary_table, vacuum |
| warm-sql | ba81c77 | 15:53 | 2211278373 | 1.32 / 42.6 / 9 | 1.61 | constant, count_distinct, in_subquery, deep_offset, scattered_update, copy_table, rollback, temporary_table, vacuum |
| warm-sql | e00971a | 16:03 | 556461969 | 1.14 / 8.1 / 3 | 1.38 | constant, scattered_update, copy_table |
| warm-sql | e00971a | 16:07 | 3692332387 | 1.12 / 8.9 / 4 | 1.36 | constant, large_join, scattered_update, copy_table |
| warm-sql | ba81c77 | 16:12 | 1783653296 | 1.30 / 33.9 / 10 | 1.68 | constant, large_value_read, count_distinct, in_subquery, deep_offset, scattered_update, copy_table, temporary_table, analyze, vacuum |
| warm-sql | e00971a | 16:17 | 4078333760 | 1.21 / 11.3 / 5 | 1.48 | constant, large_result, group_concat, scattered_update, copy_table |
