# The targets in sustained storms

## Problem

[The previous figures](s3-measurements.md) often had one or two runs that did not alternate with the release. [The storms on 8 cores](headline.md) covered three schemas and
ended before the first database went back to sleep. These runs measure `1615a32` beside release 0.1.0 (`ba81c77`) and demand paging (`8eedd37`).

## Method

The machines and CPU ranges are in [the earlier figures](earlier-figures.md#method). A to D are four guests with 32 virtual cores of CPU family 25. The 14 small VMs have
8 virtual cores of family 26 and 32 GiB. All have memory that the host backs on demand, so A to D wrote 60 GiB once before the first run.

The binaries are those of `WITH_BENCH=1 make tarball`. Old nodes ran with their own OpenSSL 3.0 against the newer build's store and generator. A script did what `bench/run` does, but
killed the cluster once the report existed. Each run had a new cluster, except within W6. All runs of one name shared a small VM, except W6's histories.
On B to D, most runs began with a copy of a bucket into which the same build had imported the dataset. A run's set-up could overlap the last 15 s of the previous storm, on other node and generator cores.

Every finished run is listed, rehearsals of earlier commits too. Times are in ms.

| Run | Arguments of `bench/run` |
|---|---|
| NAME-417; NAME-208 | `SCHEMA=NAME` or `--profile NAME`; `wake-storm --previous-periods 1000`; with `--rate 208 --count 12500`. The suffix `s` is `--count 5000`, `m` is `--count 18750`, and `full` has no `--previous-periods`. |
| w6-2GB, w6-20GB, w6-before, w6-after | `wake-storm --rate 100 --count 3000 --mix 1,0,0,0,0 --previous-periods 500`; w6-after with `--source history` |
| w6-write | `NODE_CPUS=0-4 STORE_CPUS=5-6 WAKEDB_RETENTION_PERIOD=1m WAKEDB_COLLECTION_GRACE_PERIOD=1m WAKEDB_COLLECTION_PASS_INTERVAL=20s`; `wake-storm --history-seconds 600 --history-output history --count 100 --rate 50`. w6-after and w6-before follow on its cluster. `ba81c77` ran first, with the store and generator of `d11a1ad`. |
| w7 | `wake-storm --count 20000 --rate 334 --mix 30,30,0,0,10 --background-reads 5000 --background-commits 500 --previous-periods 1000`. No profile is `s3` with one partition, so `NODE_BINARY` was a script that appends `/p` to each `s3://` argument, with `WAKEDB_PREALLOCATE_MEMORY=on` for the new node. |
| w8 | `REGIONS=us,eu NODES=2 RTT_MS=150 THREADS=2`; `regions`. The two builds ran at the same time, each cluster on 4 cores. |
| cold-sql; held-out | `cold-sql --timeout-seconds 15`; with `--held-out`. After a timeout, a ratio is a lower limit. |
| cold-storm-RATE; cold-spike-RATE | `cold-storm --rate RATE`, with a `--count` of 60 × RATE; with `--spike-factor 4` |
| cold-deploy; q3; p1; warm-sql | `cold-deploy`; `cold-writes`; `misses --rate 5000`; `warm-sql` |
| x1 | `NODE_CPUS=0-4 STORE_CPUS=5-6 WAKEDB_IDLE_TIMEOUT=10s`; `peak --scale 0.00833 --databases 1000 --seconds 60 --allow-failures` |
| x2 | `NODE_CPUS=0-1 STORE_CPUS=2-3 GENERATOR_CPUS=4-7 WAKEDB_MEMORY_CACHE_BYTES=768MiB`; `overload --threads 4` |
| c1; c2 | `SIZE=50MB`; `commits --databases 500 --rate 1667 --keys 16`; `commits --databases 1 --rate 10500`. At exactly 10,000/s, the Poisson arrivals would decide whether C2 is met. |
| r1; r1-8 | `SIZE=50MB NODE_CPUS=0-2 STORE_CPUS=3 GENERATOR_CPUS=3-7`; `reads --databases 500 --keys 64 --threads 5`; with CPUs 0-7, 8-11 and 16-31, and `--threads 16 --seconds 5` |
| r2 | `SIZE=50MB REGIONS=us,eu RTT_MS=150 THREADS=2 STORE_CPUS=4-5 GENERATOR_CPUS=6-7`; `replicas --threads 2` |
| f2-scan; f2-cte | `STORE_CPUS=4-5 GENERATOR_CPUS=6-7`; `noisy-neighbor --threads 2`; with `--noise cte --connections 600` |
| f2-cold | As f2-scan with `WAKEDB_MEMORY_LIMIT=2GiB` and `--noise cold --noisy-databases 60 --connections 60` |
| f2-memory | As f2-scan with `WAKEDB_MEMORY_LIMIT=1GiB` and `--noise heap,result,body,write --noisy-databases 64 --connections 16` |
| m1-idle | `SCHEMA=wide SIZE=200MB WAKEDB_MEMORY_CACHE_BYTES=1GiB WAKEDB_IDLE_TIMEOUT=10m`; `idle-memory --databases 1000` |

## Choices of method

| Option | Result | Decision |
|---|---|---|
| Two rigs of 16 cores at once, to halve the time (A, except its last two storms) | `shop` took 10.3 ms of CPU with a p99 of 380, against 9.0 and 364 alone. `uuid` collapsed, against 6,208 alone. | One storm at a time |
| A previous awake period for each of the 25,000 databases | A run takes 176 s against 98 s, with the same GETs (30.5, 30.1), bytes and rounds. | 1,000 periods, and forks of those databases |
| Storms shorter than `idle_timeout` | On A, the p99 by 5 s rose when sleeps began: `chat` from 770 to 2,100, and `helpdesk` from 430 to 510. | Storms include sleeps |
| W6's history with the default retention | It uploads 25 GB, and filled the store's 16 GiB last time. | Retention of a minute, with which the store holds about 7 GB |

`a3024ce` and `03ef78e` ran without preallocation, and later commits with it. Its gain [ends when that heap is used up](get-path.md).

## Findings

- **A storm of 60 s separates the builds more than one of 24 s did.** At 208/s on 4 cores, `ba81c77` falls behind for the whole run, and many of its wakes reach the 60 s timeout. Exit status 1 means
  such failures, or timeouts in `cold-sql`. No run had a wrong answer or a lost write.
- **The small VMs became up to twice as fast from about 19:15**, when other VMs, presumably on the same hosts, had stopped. `shop` at 208/s then took 5.4 ms of CPU against 9.6, and the p99 of `ba81c77` was 432 against 33,219.
  Near saturation, the ratio between the builds therefore says little. The 8-core figures are the better comparison.
- **The first three runs of w6-20GB failed in set-up.** An import can [occupy twice its stored size](../docs/limits.md), which filled the store's 16 GiB after 227 to 266 s. A whole run of `ba81c77` took at most 164 s and 11 GB.
  The runs with seeds 104 to 5104 repeat them on one cluster with 22 GiB for the store and `WAKEDB_MEMORY_LIMIT=8GiB`. A history that had just begun on that VM was stopped for this, and restarted on another.
- **Scans fetch more than on `a3024ce`:** 1.27 to 1.31 times the compressed table against 1.14, and 1.50 to 1.84 against 1.26 for the table of 5 MB. `a3024ce` ran once, and the change was not bisected.
- Q3's FTS5 rate is steady at 608 to 685/s. Its ratio crosses the target with local SQLite's speed.
- The rehearsal of `03ef78e` showed a congestion collapse: after the spike, `cold-storm` never recovered and 7,564 wakes failed. With [paced wakes](wake-admission.md) in `d11a1ad`, none failed.
- The history of `a3024ce` had its store on a disk, and 115,507 retries. The others used a tmpfs.
- **On C, `cold-storm` with seed 102 collapsed again after its spike**, at 27 ms of CPU per wake against 18 on B. C's cores waited 436 s for the host in that round, and 128 s in the next four runs, against at most 23 s in other rounds.
  On D, with a wait of 6 s, the same commit took 18 ms and no wake failed. That suggests the contention as the cause. It probably also slowed the third run of `8eedd37`.
- Without a spike, the p99 of `cold-storm` at 417/s is mostly 560 to 700 until sleeps begin, and then rises to 5 s.
- The set-up of `ba81c77` overlapped each whole storm of `8eedd37` on C. [Alone](headline.md), `8eedd37` had a p99 of 2,701.

## Storms on 8 cores

In the order of their runs. CPU, GETs, MB and dollars per million are per wake; the second figure includes every database's following sleep.

| Run | Machine | Build | Seed | p50 / p99 | W1 to W5 p99 | Retries / failed / wrong | CPU ms | GETs | MB | $ | RSS GiB | Store cores | Lateness p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| shop-417 | A | ba81c77 | 101 | 115 / 690 | 562 / 430 / 770 / 948 / 640 | 38 / 0 / 0 | 14.4 / 16.3 | 22.5 | 2.48 | 19.3 / 24.4 | 18.1 | 4.1 | 1.8 |
| helpdesk-417 | A | ba81c77 | 101 | 2,240 / 18,254 | 18,254 / 17,985 / 17,851 / 20,401 / 19,327 | 43,449 / 0 / 0 | 21.1 / 22.7 | 30.9 | 3.08 | 23.1 / 27.2 | 18.3 | 4.5 | 1.3 |
| shop-417 | A | 03ef78e | 101 | 90 / 380 | 173 / 101 / 304 / 445 / 245 | 0 / 0 / 0 | 10.3 / 11.9 | 30.1 | 2.54 | 22.6 / 27.8 | 11.5 | 4.1 | 1.9 |
| uuid-417 (exit 1) | A | 03ef78e | 101 | 1,808 / 60,130 | 16,979 / 16,945 / 60,004 / 55,432 / 18,723 | 48,387 / 648 / 0 | 34.7 / 35.3 | 67.5 | 5.08 | 38.2 / 39.3 | 18.7 | 4.4 | 0.8 |
| chat-417 | A | 03ef78e | 101 | 177 / 1,883 | 501 / 419 / 1,938 / 2,785 / 661 | 9 / 0 / 0 | 16.9 / 19.2 | 43.6 | 3.22 | 27.9 / 33.2 | 17.3 | 5.5 | 1.8 |
| helpdesk-417 | A | 03ef78e | 101 | 117 / 477 | 227 / 159 / 365 / 587 / 319 | 0 / 0 / 0 | 14.1 / 16.5 | 33.2 | 3.79 | 23.8 / 29.0 | 16.3 | 5.2 | 0.5 |
| wide-417 | A | 03ef78e | 101 | 139 / 506 | 293 / 172 / 449 / 604 / 332 | 0 / 0 / 0 | 14.5 / 15.5 | 34.0 | 3.45 | 22.8 / 27.1 | 18.2 | 5.4 | 0.4 |
| documents-417 | A | 03ef78e | 101 | 106 / 475 | 212 / 140 / 331 / 575 / 282 | 0 / 0 / 0 | 13.3 / 15.5 | 31.6 | 3.62 | 22.8 / 28.0 | 17.5 | 4.9 | 0.7 |
| metering-417 | A | 03ef78e | 101 | 113 / 466 | 190 / 102 / 278 / 541 / 279 | 0 / 0 / 0 | 11.4 / 12.9 | 37.0 | 2.89 | 25.2 / 30.2 | 16.9 | 4.5 | 1.4 |
| shop-417s | A | 8eedd37 | 102 | 306 / 2,861 | 424 / 2,877 / 2,978 / 2,349 / 713 | 0 / 0 / 0 | 15.9 / 16.7 | 54.1 | 1.6 | 27.5 / 34.0 | 2.6 | 4.1 | 0.7 |
| uuid-417s (exit 1) | A | ba81c77 | 102 | 18,589 / 42,279 | 33,554 / 34,628 / 44,829 / 43,621 / 31,877 | 58,478 / 0 / 0 | 49.5 / 54.6 | 90.8 | 2.44 | 44.7 / 52.2 | 16.9 | 2.6 | 1.3 |
| shop-417full | A | 03ef78e | 102 | 87 / 364 | 167 / 92 / 295 / 425 / 250 | 0 / 0 / 0 | 9.0 / 10.4 | 30.5 | 2.54 | 22.6 / 27.9 | 11.5 | 3.7 | 1.5 |
| uuid-417 | A | 03ef78e | 103 | 738 / 6,208 | 5,721 / 5,419 / 7,248 / 6,828 / 5,654 | 9,021 / 0 / 0 | 18.6 / 19.3 | 46.6 | 3.71 | 26.9 / 31.0 | 18.8 | 5.4 | 0.5 |
| documents-417 | B | ba81c77 | 101 | 287 / 2,156 | 2,156 / 1,929 / 2,248 / 2,726 / 2,173 | 427 / 0 / 0 | 18.0 / 19.7 | 35.6 | 3.27 | 24.5 / 29.5 | 18.4 | 5.1 | 0.5 |
| wide-417 | B | ba81c77 | 101 | 1,275 / 11,979 | 11,744 / 11,979 / 11,778 / 12,482 / 12,516 | 23,010 / 0 / 0 | 20.5 / 21.9 | 38.3 | 3.36 | 26.1 / 30.5 | 18.4 | 5.0 | 0.2 |
| chat-417 | B | ba81c77 | 101 | 659 / 5,201 | 4,614 / 5,251 / 5,486 / 5,218 / 4,597 | 4,880 / 0 / 0 | 19.6 / 21.0 | 35.8 | 3.68 | 24.9 / 29.6 | 18.4 | 5.3 | 0.3 |
| metering-417 | B | ba81c77 | 101 | 121 / 761 | 606 / 450 / 799 / 1,258 / 826 | 12 / 0 / 0 | 13.1 / 14.7 | 33.9 | 1.77 | 24.0 / 29.1 | 18.1 | 4.0 | 0.2 |
| shop-417 | B | d11a1ad | 101 | 82 / 337 | 157 / 90 / 284 / 400 / 239 | 0 / 0 / 0 | 7.6 / 8.4 | 29.3 | 2.26 | 20.4 / 24.4 | 9.6 | 3.6 | 0.2 |
| helpdesk-417 | B | d11a1ad | 101 | 95 / 380 | 167 / 102 / 277 / 448 / 255 | 0 / 0 / 0 | 10.4 / 11.4 | 35.4 | 3.37 | 22.9 / 26.8 | 12.3 | 4.5 | 0.3 |
| uuid-417 | B | d11a1ad | 101 | 157 / 749 | 296 / 211 / 679 / 893 / 380 | 0 / 0 / 0 | 15.7 / 17.0 | 57.1 | 3.67 | 31.7 / 35.4 | 17.5 | 5.8 | 0.3 |
| shop-417s | C | 8eedd37 | 101 | 361 / 3,590 | 474 / 3,649 / 3,775 / 2,911 / 835 | 0 / 0 / 0 | 18.1 / 19.0 | 54.0 | 1.59 | 27.4 / 33.9 | 2.6 | 4.5 | 2.1 |
| shop-417 | C | ba81c77 | 101 | 100 / 522 | 396 / 317 / 600 / 673 / 457 | 1 / 0 / 0 | 13.1 / 14.7 | 23.8 | 2.58 | 19.9 / 24.9 | 17.9 | 4.1 | 0.2 |
| shop-417 | C | 1615a32 | 101 | 82 / 339 | 156 / 92 / 288 / 403 / 238 | 0 / 0 / 0 | 7.6 / 8.4 | 29.2 | 2.26 | 20.4 / 24.3 | 10.0 | 3.6 | 0.2 |
| helpdesk-417 | C | 1615a32 | 101 | 97 / 383 | 170 / 104 / 282 / 461 / 271 | 0 / 0 / 0 | 11.2 / 12.1 | 35.2 | 3.35 | 22.8 / 26.6 | 12.6 | 4.9 | 0.3 |
| documents-417 | C | 1615a32 | 101 | 93 / 396 | 187 / 110 / 275 / 512 / 268 | 0 / 0 / 0 | 10.1 / 10.9 | 32.0 | 3.18 | 21.5 / 25.3 | 14.0 | 4.3 | 0.5 |
| wide-417 | C | 1615a32 | 101 | 113 / 406 | 218 / 119 / 347 / 480 / 285 | 0 / 0 / 0 | 12.1 / 12.9 | 35.1 | 3.97 | 22.8 / 26.5 | 13.2 | 5.2 | 0.2 |
| chat-417 | C | 1615a32 | 101 | 107 / 617 | 202 / 117 / 380 / 719 / 288 | 0 / 0 / 0 | 12.8 / 13.6 | 53.4 | 3.96 | 30.1 / 33.8 | 12.8 | 5.8 | 0.3 |
| metering-417 | C | 1615a32 | 101 | 101 / 419 | 168 / 92 / 254 / 484 / 263 | 0 / 0 / 0 | 8.6 / 9.2 | 36.1 | 2.57 | 23.2 / 27.0 | 11.2 | 4.0 | 0.2 |
| uuid-417 | C | 1615a32 | 101 | 154 / 742 | 271 / 182 / 617 / 898 / 358 | 0 / 0 / 0 | 15.0 / 15.9 | 56.7 | 3.72 | 31.4 / 35.0 | 17.5 | 5.6 | 0.3 |
| shop-417s | C | 8eedd37 | 102 | 280 / 2,827 | 377 / 2,852 / 3,003 / 2,257 / 692 | 0 / 0 / 0 | 16.1 / 17.1 | 54.6 | 1.62 | 27.7 / 34.2 | 2.5 | 4.4 | 0.2 |
| shop-417 | C | ba81c77 | 102 | 95 / 518 | 415 / 318 / 579 / 734 / 465 | 1 / 0 / 0 | 11.8 / 13.2 | 25.2 | 2.65 | 20.4 / 25.5 | 17.9 | 4.0 | 0.2 |
| shop-417 | C | 1615a32 | 102 | 82 / 333 | 157 / 91 / 283 / 392 / 236 | 0 / 0 / 0 | 7.4 / 8.1 | 29.2 | 2.26 | 20.4 / 24.3 | 9.9 | 3.6 | 0.2 |
| helpdesk-417 | C | 1615a32 | 102 | 96 / 384 | 169 / 104 / 281 / 457 / 261 | 0 / 0 / 0 | 10.5 / 11.4 | 35.0 | 3.32 | 22.7 / 26.5 | 12.7 | 4.7 | 0.3 |
| documents-417 | C | 1615a32 | 102 | 91 / 389 | 168 / 99 / 254 / 460 / 246 | 0 / 0 / 0 | 10.2 / 11.1 | 32.7 | 3.25 | 21.7 / 25.5 | 14.0 | 4.5 | 0.5 |
| wide-417 | C | 1615a32 | 102 | 111 / 403 | 214 / 115 / 345 / 521 / 289 | 0 / 0 / 0 | 11.4 / 12.1 | 34.6 | 3.97 | 22.5 / 26.3 | 13.3 | 5.1 | 0.2 |
| chat-417 | C | 1615a32 | 102 | 106 / 627 | 204 / 120 / 394 / 744 / 286 | 0 / 0 / 0 | 12.7 / 13.5 | 52.6 | 3.92 | 29.7 / 33.5 | 13.0 | 5.9 | 0.3 |
| metering-417 | C | 1615a32 | 102 | 101 / 419 | 168 / 91 / 254 / 493 / 252 | 0 / 0 / 0 | 8.5 / 9.1 | 36.2 | 2.58 | 23.2 / 27.1 | 11.1 | 4.1 | 0.2 |
| uuid-417 | C | 1615a32 | 102 | 159 / 765 | 287 / 200 / 677 / 902 / 377 | 0 / 0 / 0 | 15.3 / 16.2 | 54.7 | 3.66 | 30.5 / 34.2 | 18.0 | 5.7 | 0.3 |
| shop-417s | C | 8eedd37 | 103 | 519 / 4,614 | 1,095 / 4,664 / 4,815 / 3,825 / 1,799 | 0 / 0 / 0 | 18.7 / 20.1 | 53.1 | 1.57 | 27.1 / 33.7 | 2.8 | 4.3 | 5.6 |
| shop-417 | C | ba81c77 | 103 | 96 / 450 | 315 / 242 / 473 / 608 / 448 | 0 / 0 / 0 | 11.8 / 13.1 | 25.1 | 2.61 | 20.4 / 25.5 | 18.0 | 3.7 | 0.2 |
| shop-417 | C | 1615a32 | 103 | 82 / 336 | 160 / 90 / 282 / 386 / 236 | 0 / 0 / 0 | 7.7 / 8.3 | 29.4 | 2.26 | 20.5 / 24.4 | 10.0 | 3.7 | 0.2 |
| helpdesk-417 | C | 1615a32 | 103 | 96 / 387 | 182 / 107 / 290 / 490 / 266 | 0 / 0 / 0 | 10.4 / 11.3 | 35.0 | 3.31 | 22.7 / 26.5 | 12.7 | 4.5 | 0.3 |
| documents-417 | C | 1615a32 | 103 | 94 / 406 | 201 / 121 / 300 / 591 / 286 | 0 / 0 / 0 | 10.5 / 11.4 | 32.4 | 3.18 | 21.7 / 25.4 | 14.1 | 4.5 | 0.5 |
| wide-417 | C | 1615a32 | 103 | 111 / 395 | 222 / 107 / 353 / 531 / 283 | 0 / 0 / 0 | 11.3 / 12.0 | 35.4 | 4.03 | 22.9 / 26.6 | 13.3 | 5.0 | 0.2 |
| chat-417 | C | 1615a32 | 103 | 105 / 614 | 194 / 113 / 371 / 715 / 278 | 0 / 0 / 0 | 12.4 / 13.2 | 54.6 | 4.01 | 30.6 / 34.3 | 13.0 | 5.6 | 0.3 |
| metering-417 | C | 1615a32 | 103 | 102 / 418 | 170 / 91 / 256 / 491 / 257 | 0 / 0 / 0 | 8.5 / 9.1 | 36.5 | 2.57 | 23.3 / 27.2 | 11.2 | 4.0 | 0.2 |
| uuid-417 | D | 1615a32 | 103 | 168 / 784 | 334 / 234 / 757 / 952 / 411 | 0 / 0 / 0 | 16.3 / 17.3 | 53.8 | 3.6 | 30.2 / 33.8 | 17.7 | 5.8 | 0.4 |

| Run | Machine | Build | Seed | p50 / p99 | % within 450 | Retries / failed / wrong | CPU ms | GETs | MB | Store cores | Lateness p99 | p99 by 5 s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| cold-spike-417 (exit 1) | A | 03ef78e | 101 | 20,200 / 60,004 | 20.9 | 383,845 / 7,564 / 0 | 30.2 | 59.0 | 1.82 | 3.2 | 0.8 | 935 1,212 1,128 1,447 60,004 60,003 60,002 60,002 60,003 60,002 60,003 60,001 |
| cold-spike-417 | B | d11a1ad | 102 | 7,382 / 18,119 | 28.6 | 171,244 / 0 / 0 | 18.4 | 61.5 | 1.84 | 4.7 | 0.3 | 820 554 539 1,128 13,724 18,052 18,052 19,596 19,126 19,126 18,254 17,717 |
| cold-storm-417 | C | 1615a32 | 101 | 394 / 4,329 | 53.9 | 11,371 / 0 / 0 | 17.1 | 63.7 | 1.93 | 4.6 | 0.2 | 703 646 573 1,153 560 604 1,506 3,263 5,100 5,369 5,335 4,698 |
| cold-spike-417 (exit 1) | C | 1615a32 | 102 | 18,321 / 60,003 | 28.5 | 559,325 / 2,111 / 0 | 27.3 | 60.6 | 1.82 | 3.5 | 2.4 | 797 526 1,124 593 60,003 60,002 60,002 60,003 60,002 60,003 60,003 60,003 |
| cold-spike-417 | D | 1615a32 | 103 | 6,291 / 16,777 | 27.5 | 139,106 / 0 / 0 | 18.0 | 60.2 | 1.82 | 4.7 | 0.3 | 533 661 677 604 16,106 19,260 17,985 17,113 17,784 17,381 15,871 14,596 |

## R1 on 8 cores

| Run | Machine | Build | Seed | Reads/s per core | Node / generator cores | p99 at half load |
|---|---|---|---|---|---|---|
| r1-8 | C | ba81c77 | 101 | 29,402 | 8.0 / 7.8 | 0.83 |
| r1-8 | C | 1615a32 | 101 | 26,226 | 8.0 / 7.7 | 0.89 |
| r1-8 | C | ba81c77 | 102 | 35,688 | 8.0 / 8.6 | 0.71 |
| r1-8 | C | 1615a32 | 102 | 32,297 | 8.0 / 8.4 | 1.67 |
| r1-8 | C | ba81c77 | 103 | 37,035 | 8.0 / 8.6 | 0.69 |
| r1-8 | C | 1615a32 | 103 | 30,668 | 8.0 / 8.3 | 1.30 |

On A, only the p99 at half load was recorded: 1.44 for `03ef78e` and 0.76 for `ba81c77`.

## Storms on 4 cores

| Run | Build | Start | Seed | p50 / p99 | CPU ms | Retries / failed | GETs | MB | Store cores | Lateness p99 | W1 to W5 p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| chat-208 (exit 1) | ba81c77 | 18:59 | 101 | 49,795 / 60,130 | 29.3 | 290,617 / 4,378 | 30.8 | 2.16 | 1.42 | 3.41 | 60,010 / 60,019 / 60,015 / 79,457 / 60,011 |
| chat-208 | 1615a32 | 19:02 | 101 | 126 / 736 | 14.4 | 0 / 0 | 47.1 | 3.23 | 1.94 | 3.25 | 277 / 190 / 490 / 864 / 359 |
| chat-208 (exit 1) | ba81c77 | 19:09 | 102 | 23,085 / 60,130 | 31.2 | 212,063 / 1,409 | 41.9 | 2.71 | 1.64 | 3.42 | 60,018 / 60,014 / 60,011 / 60,264 / 60,007 |
| chat-208 | 1615a32 | 19:12 | 102 | 126 / 744 | 14.2 | 0 / 0 | 46.3 | 3.22 | 2.00 | 2.33 | 272 / 187 / 498 / 870 / 361 |
| chat-208 | ba81c77 | 19:17 | 103 | 3,590 / 29,863 | 20.6 | 43,335 / 0 | 45.7 | 4.10 | 1.56 | 1.79 | 29,662 / 28,454 / 30,333 / 34,226 / 29,461 |
| chat-208 | 1615a32 | 19:19 | 103 | 103 / 589 | 11.0 | 0 / 0 | 58.4 | 4.18 | 1.77 | 1.11 | 183 / 107 / 350 / 677 / 282 |
| documents-208 (exit 1) | ba81c77 | 18:59 | 101 | 13,019 / 59,995 | 28.2 | 138,375 / 322 | 34.4 | 2.12 | 1.65 | 3.52 | 59,995 / 59,995 / 60,002 / 60,130 / 59,861 |
| documents-208 | 1615a32 | 19:01 | 101 | 99.4 / 448 | 11.7 | 0 / 0 | 31.7 | 3.04 | 1.61 | 1.19 | 193 / 136 / 295 / 547 / 267 |
| documents-208 (exit 1) | ba81c77 | 19:08 | 102 | 17,851 / 60,130 | 28.2 | 164,901 / 625 | 38.5 | 2.45 | 1.63 | 2.25 | 60,004 / 60,005 / 60,003 / 60,130 / 60,001 |
| documents-208 | 1615a32 | 19:11 | 102 | 95.7 / 420 | 11.4 | 0 / 0 | 32.1 | 3.14 | 1.59 | 0.78 | 191 / 118 / 279 / 515 / 262 |
| documents-208 | ba81c77 | 19:17 | 103 | 1,980 / 14,059 | 19.8 | 14,904 / 0 | 37.4 | 3.00 | 1.62 | 2.38 | 14,462 / 13,657 / 14,361 / 16,341 / 12,348 |
| documents-208 | 1615a32 | 19:18 | 103 | 91.2 / 388 | 9.3 | 0 / 0 | 34.1 | 3.27 | 1.39 | 0.60 | 165 / 100 / 263 / 446 / 275 |
| helpdesk-208 (exit 1) | ba81c77 | 18:54 | 101 | 53,284 / 60,130 | 27.9 | 305,337 / 4,942 | 27.0 | 1.95 | 1.37 | 3.56 | 60,017 / 60,020 / 60,013 / 66,304 / 60,014 |
| helpdesk-208 | 1615a32 | 18:57 | 101 | 106 / 426 | 12.2 | 0 / 0 | 33.4 | 3.09 | 1.66 | 2.02 | 206 / 139 / 334 / 512 / 294 |
| helpdesk-208 (exit 1) | ba81c77 | 19:04 | 102 | 21,475 / 60,130 | 29.0 | 194,328 / 1,842 | 33.4 | 2.60 | 1.52 | 3.15 | 60,011 / 60,013 / 60,012 / 66,572 / 60,019 |
| helpdesk-208 | 1615a32 | 19:07 | 102 | 108 / 437 | 12.4 | 0 / 0 | 31.8 | 2.91 | 1.72 | 2.08 | 218 / 157 / 345 / 534 / 307 |
| helpdesk-208 (exit 1) | ba81c77 | 19:14 | 103 | 14,160 / 59,727 | 25.0 | 140,527 / 213 | 30.6 | 2.37 | 1.50 | 2.88 | 59,593 / 59,593 / 59,727 / 60,130 / 60,006 |
| helpdesk-208 | 1615a32 | 19:16 | 103 | 89.7 / 354 | 6.0 | 0 / 0 | 37.1 | 3.47 | 0.96 | 0.26 | 157 / 89.7 / 254 / 416 / 264 |
| metering-208 (exit 1) | ba81c77 | 18:54 | 101 | 12,616 / 60,130 | 26.9 | 161,984 / 1,114 | 29.0 | 1.15 | 1.42 | 3.74 | 60,008 / 60,010 / 60,004 / 66,706 / 60,002 |
| metering-208 | 1615a32 | 18:57 | 101 | 120 / 519 | 12.4 | 0 / 0 | 33.3 | 2.29 | 1.86 | 2.81 | 233 / 147 / 361 / 638 / 320 |
| metering-208 | ba81c77 | 19:05 | 102 | 570 / 5,704 | 17.8 | 3,238 / 0 | 27.6 | 1.41 | 1.61 | 2.02 | 5,520 / 5,335 / 6,006 / 6,694 / 5,721 |
| metering-208 | 1615a32 | 19:07 | 102 | 105 / 433 | 10.6 | 0 / 0 | 36.2 | 2.55 | 1.76 | 0.89 | 171 / 97.5 / 264 / 499 / 265 |
| metering-208 | ba81c77 | 19:15 | 103 | 369 / 3,238 | 17.8 | 991 / 0 | 22.7 | 0.93 | 1.48 | 2.34 | 2,777 / 2,760 / 3,204 / 3,926 / 2,995 |
| metering-208 | 1615a32 | 19:17 | 103 | 102 / 423 | 9.0 | 0 / 0 | 37.5 | 2.60 | 1.53 | 0.47 | 166 / 94.9 / 260 / 489 / 271 |
| s3-correlated-208 | ba81c77 | 18:58 | 101 | 3,959 / 31,407 | 20.2 | 47,575 / 0 | 21.0 | 1.60 | 1.44 | 3.42 | 32,615 / 31,742 / 31,407 / 31,340 / 27,783 |
| s3-correlated-208 | 1615a32 | 19:00 | 101 | 109 / 488 | 8.8 | 0 / 0 | 30.8 | 2.31 | 1.46 | 0.94 | 236 / 129 / 430 / 589 / 289 |
| s3-correlated-208 | ba81c77 | 19:09 | 102 | 3,607 / 33,554 | 20.9 | 49,160 / 0 | 20.9 | 1.64 | 1.47 | 3.57 | 32,346 / 34,226 / 33,957 / 35,299 / 32,615 |
| s3-correlated-208 | 1615a32 | 19:12 | 102 | 111 / 515 | 9.3 | 0 / 0 | 30.0 | 2.30 | 1.59 | 2.34 | 235 / 138 / 414 / 623 / 297 |
| s3-correlated-208 | ba81c77 | 19:20 | 103 | 149 / 1,455 | 13.9 | 263 / 0 | 23.9 | 2.52 | 1.31 | 1.56 | 1,367 / 1,254 / 1,564 / 1,791 / 1,430 |
| s3-correlated-208 | 1615a32 | 19:22 | 103 | 109 / 490 | 7.5 | 0 / 0 | 31.2 | 2.33 | 1.28 | 0.48 | 239 / 134 / 403 / 602 / 300 |
| s3-slow-208 | ba81c77 | 19:02 | 101 | 1,514 / 12,482 | 19.2 | 10,424 / 0 | 24.9 | 2.46 | 1.63 | 2.38 | 12,650 / 11,912 / 12,851 / 13,959 / 13,288 |
| s3-slow-208 | 1615a32 | 19:04 | 101 | 152 / 583 | 10.2 | 0 / 0 | 29.0 | 2.20 | 1.64 | 3.75 | 231 / 115 / 419 / 640 / 302 |
| s3-slow-208 (exit 1) | ba81c77 | 19:13 | 102 | 5,906 / 45,768 | 22.6 | 73,973 / 1 | 28.1 | 2.21 | 1.64 | 4.41 | 45,366 / 45,500 / 45,902 / 46,439 / 47,513 |
| s3-slow-208 | 1615a32 | 19:16 | 102 | 139 / 536 | 6.0 | 0 / 0 | 29.1 | 2.27 | 1.03 | 0.50 | 217 / 100 / 389 / 587 / 275 |
| s3-slow-208 | ba81c77 | 19:23 | 103 | 847 / 6,174 | 17.0 | 3,686 / 0 | 21.8 | 2.21 | 1.46 | 1.71 | 6,073 / 5,822 / 6,426 / 7,164 / 6,006 |
| s3-slow-208 | 1615a32 | 19:25 | 103 | 141 / 541 | 6.9 | 0 / 0 | 30.0 | 2.28 | 1.15 | 0.33 | 217 / 99.1 / 388 / 581 / 277 |
| shop-208 | a3024ce | 18:01 | 101 | 89.7 / 381 | 10.4 | 0 / 0 | 30.6 | 2.54 | 1.47 | 1.27 | 183 / 102 / 316 / 439 / 249 |
| shop-208 (exit 1) | ba81c77 | 18:54 | 101 | 7,852 / 49,258 | 22.2 | 90,668 / 13 | 24.3 | 1.70 | 1.52 | 4.24 | 48,318 / 48,587 / 47,513 / 53,956 / 46,708 |
| shop-208 | 1615a32 | 18:56 | 101 | 88.9 / 364 | 9.9 | 0 / 0 | 29.4 | 2.23 | 1.62 | 2.69 | 168 / 103 / 307 / 432 / 265 |
| shop-208 | ba81c77 | 19:06 | 102 | 3,263 / 33,219 | 20.9 | 47,315 / 0 | 23.4 | 1.89 | 1.57 | 3.47 | 32,548 / 32,481 / 31,474 / 35,165 / 35,433 |
| shop-208 | 1615a32 | 19:08 | 102 | 87.0 / 360 | 9.6 | 0 / 0 | 28.8 | 2.23 | 1.61 | 2.65 | 163 / 97.5 / 307 / 415 / 252 |
| shop-208 | ba81c77 | 19:17 | 103 | 99.9 / 432 | 11.3 | 0 / 0 | 26.5 | 2.65 | 1.06 | 0.27 | 296 / 224 / 442 / 593 / 357 |
| shop-208 | 1615a32 | 19:19 | 103 | 80.0 / 331 | 5.4 | 0 / 0 | 30.2 | 2.28 | 0.89 | 0.24 | 153 / 89.4 / 276 / 384 / 249 |
| uuid-208 (exit 1) | ba81c77 | 18:59 | 101 | 59,593 / 82,410 | 28.4 | 414,673 / 10,407 | 16.9 | 0.55 | 1.20 | 2,147 | 61,740 / 61,606 / 61,874 / 117,306 / 62,143 |
| uuid-208 | 1615a32 | 19:03 | 101 | 1,804 / 9,865 | 20.9 | 24,105 / 0 | 53.3 | 3.69 | 2.07 | 4.28 | 9,731 / 9,597 / 9,831 / 10,771 / 10,670 |
| uuid-208 (exit 1) | ba81c77 | 19:09 | 102 | 59,593 / 60,801 | 27.1 | 440,512 / 10,415 | 20.6 | 0.56 | 1.25 | 63.3 | 60,398 / 60,398 / 60,532 / 83,483 / 60,264 |
| uuid-208 | 1615a32 | 19:13 | 102 | 1,439 / 11,979 | 20.5 | 26,173 / 0 | 53.5 | 3.71 | 2.05 | 4.11 | 11,811 / 11,778 / 12,214 / 12,684 / 11,744 |
| uuid-208 (exit 1) | ba81c77 | 19:19 | 103 | 59,593 / 83,752 | 30.5 | 425,748 / 9,528 | 25.1 | 0.79 | 1.30 | 1.70 | 60,130 / 60,130 / 60,130 / 110,864 / 60,130 |
| uuid-208 | 1615a32 | 19:22 | 103 | 355 / 2,366 | 17.5 | 1,426 / 0 | 57.7 | 3.76 | 2.07 | 3.41 | 2,064 / 1,959 / 2,416 / 2,559 / 2,017 |
| wide-208 (exit 1) | ba81c77 | 18:54 | 101 | 59,458 / 60,130 | 22.9 | 449,194 / 9,339 | 13.3 | 0.77 | 1.16 | 2.83 | 60,033 / 60,019 / 60,014 / 64,693 / 60,007 |
| wide-208 | 1615a32 | 18:57 | 101 | 123 / 456 | 13.1 | 0 / 0 | 33.7 | 3.67 | 1.80 | 2.68 | 268 / 164 / 416 / 564 / 322 |
| wide-208 (exit 1) | ba81c77 | 19:03 | 102 | 59,324 / 60,130 | 25.5 | 381,132 / 7,737 | 18.3 | 1.19 | 1.22 | 3.29 | 60,010 / 60,017 / 60,011 / 66,304 / 60,019 |
| wide-208 | 1615a32 | 19:06 | 102 | 114 / 420 | 12.1 | 0 / 0 | 34.6 | 3.95 | 1.90 | 2.61 | 229 / 121 / 385 / 502 / 299 |
| wide-208 (exit 1) | ba81c77 | 19:12 | 103 | 51,271 / 60,130 | 26.4 | 345,900 / 4,543 | 30.7 | 2.09 | 1.32 | 1.22 | 60,020 / 60,016 / 60,028 / 60,264 / 60,009 |
| wide-208 | 1615a32 | 19:15 | 103 | 105 / 360 | 8.3 | 0 / 0 | 37.2 | 4.17 | 1.27 | 0.55 | 190 / 99.4 / 299 / 417 / 272 |

## W6

| Run | Build | Start | Seed | p50 / p99 | CPU ms | Retries / failed | GETs | MB | Store cores | Lateness p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| w6-20GB | ba81c77 | 18:56 | 1101 | 116 / 406 | 22.9 | 0 / 0 | 14.0 | 2.95 | 1.39 | 2.93 |
| w6-20GB (exit 1) | 1615a32 | 19:00 | 1101 |  |  |  |  |  |  |  |
| w6-20GB | ba81c77 | 19:05 | 1102 | 122 / 623 | 24.3 | 0 / 0 | 14.2 | 3.01 | 1.44 | 2.44 |
| w6-20GB (exit 1) | 1615a32 | 19:09 | 1102 |  |  |  |  |  |  |  |
| w6-20GB | ba81c77 | 19:14 | 1103 | 113 / 372 | 20.3 | 0 / 0 | 13.9 | 2.92 | 1.24 | 1.20 |
| w6-20GB (exit 1) | 1615a32 | 19:18 | 1103 |  |  |  |  |  |  |  |
| w6-20GB-a | 1615a32 | 19:23 | 104 | 94.6 / 169 | 6.6 | 0 / 0 | 14.7 | 4.17 | 0.74 | 0.24 |
| w6-20GB-b | 1615a32 | 19:26 | 2104 | 94.1 / 172 | 6.1 | 0 / 0 | 14.7 | 4.15 | 0.70 | 0.25 |
| w6-20GB-c | 1615a32 | 19:28 | 4104 | 95.4 / 168 | 6.5 | 0 / 0 | 14.7 | 4.16 | 0.67 | 0.23 |
| w6-2GB | ba81c77 | 18:55 | 101 | 81.3 / 199 | 9.5 | 0 / 0 | 12.3 | 2.24 | 0.58 | 0.71 |
| w6-2GB | 1615a32 | 18:58 | 101 | 82.6 / 179 | 7.5 | 0 / 0 | 11.2 | 2.07 | 0.77 | 2.21 |
| w6-2GB | ba81c77 | 19:04 | 102 | 87.3 / 337 | 12.8 | 0 / 0 | 11.4 | 2.07 | 0.85 | 1.40 |
| w6-2GB | 1615a32 | 19:08 | 102 | 78.4 / 160 | 5.5 | 0 / 0 | 11.7 | 2.14 | 0.62 | 0.37 |
| w6-2GB | ba81c77 | 19:13 | 103 | 81.3 / 196 | 9.8 | 0 / 0 | 12.0 | 2.17 | 0.55 | 0.38 |
| w6-2GB | 1615a32 | 19:17 | 103 | 77.3 / 160 | 4.58 | 0 / 0 | 11.7 | 2.14 | 0.48 | 0.29 |
| w6-2GB-a | 1615a32 | 19:25 | 1104 | 77.1 / 156 | 3.94 | 0 / 0 | 11.8 | 2.14 | 0.40 | 0.19 |
| w6-2GB-b | 1615a32 | 19:27 | 3104 | 76.5 / 155 | 4.24 | 0 / 0 | 11.7 | 2.14 | 0.42 | 0.23 |
| w6-2GB-c | 1615a32 | 19:28 | 5104 | 77.3 / 147 | 4.60 | 0 / 0 | 11.7 | 2.13 | 0.45 | 0.24 |
| w6-after-a | a3024ce | 18:11 | 1101 | 99.1 / 193 | 15.5 | 0 / 0 | 13.3 | 2.82 | 0.64 | 1.48 |
| w6-after-a | ba81c77 | 18:51 | 1102 | 103 / 1,250 | 16.4 | 67 / 0 | 12.4 | 2.10 | 0.69 | 0.69 |
| w6-after-a | ba81c77 | 18:51 | 1101 | 109 / 1,288 | 16.5 | 98 / 0 | 12.6 | 2.02 | 0.65 | 0.34 |
| w6-after-a | ba81c77 | 18:52 | 1103 | 107 / 1,292 | 17.3 | 103 / 0 | 12.6 | 2.03 | 0.77 | 0.58 |
| w6-after-a | 1615a32 | 19:07 | 1101 | 86.0 / 163 | 7.6 | 0 / 0 | 11.6 | 3.06 | 0.63 | 1.37 |
| w6-after-a | 1615a32 | 19:21 | 1102 | 87.3 / 167 | 8.6 | 0 / 0 | 11.6 | 3.13 | 0.68 | 0.42 |
| w6-after-a | 1615a32 | 19:34 | 1103 | 81.8 / 160 | 5.0 | 0 / 0 | 13.2 | 2.45 | 0.41 | 0.15 |
| w6-after-b | a3024ce | 18:12 | 3101 | 94.1 / 179 | 11.8 | 0 / 0 | 13.4 | 2.85 | 0.69 | 1.81 |
| w6-after-b | ba81c77 | 18:53 | 3101 | 107 / 1,829 | 17.1 | 258 / 0 | 13.4 | 2.21 | 0.75 | 2.99 |
| w6-after-b | ba81c77 | 18:53 | 3102 | 101 / 1,262 | 14.6 | 78 / 0 | 12.5 | 2.09 | 0.63 | 1.20 |
| w6-after-b | ba81c77 | 18:54 | 3103 | 108 / 1,720 | 18.0 | 173 / 0 | 13.1 | 2.04 | 0.78 | 1.02 |
| w6-after-b | 1615a32 | 19:08 | 3101 | 86.5 / 161 | 6.0 | 0 / 0 | 11.6 | 3.07 | 0.53 | 0.32 |
| w6-after-b | 1615a32 | 19:22 | 3102 | 87.6 / 168 | 7.7 | 0 / 0 | 11.6 | 3.13 | 0.65 | 0.42 |
| w6-after-b | 1615a32 | 19:36 | 3103 | 83.6 / 163 | 5.4 | 0 / 0 | 13.2 | 2.46 | 0.43 | 0.22 |
| w6-after-c | a3024ce | 18:14 | 5101 | 94.1 / 178 | 11.2 | 0 / 0 | 13.6 | 2.85 | 0.63 | 1.22 |
| w6-before-a | a3024ce | 18:12 | 2101 | 81.8 / 164 | 6.9 | 0 / 0 | 11.3 | 2.40 | 0.60 | 0.83 |
| w6-before-a | ba81c77 | 18:52 | 2101 | 84.7 / 309 | 10.4 | 3 / 0 | 11.6 | 2.08 | 0.59 | 0.36 |
| w6-before-a | ba81c77 | 18:52 | 2102 | 85.7 / 721 | 10.4 | 24 / 0 | 10.9 | 1.97 | 0.60 | 0.47 |
| w6-before-a | ba81c77 | 18:54 | 2103 | 85.5 / 492 | 11.5 | 10 / 0 | 11.4 | 2.05 | 0.69 | 0.88 |
| w6-before-a | 1615a32 | 19:08 | 2101 | 77.6 / 157 | 4.85 | 0 / 0 | 11.9 | 2.14 | 0.46 | 0.34 |
| w6-before-a | 1615a32 | 19:21 | 2102 | 78.4 / 158 | 6.4 | 0 / 0 | 11.8 | 2.14 | 0.65 | 0.40 |
| w6-before-a | 1615a32 | 19:35 | 2103 | 76.3 / 152 | 3.72 | 0 / 0 | 11.9 | 2.14 | 0.37 | 0.22 |
| w6-before-b | a3024ce | 18:13 | 4101 | 81.3 / 166 | 6.6 | 0 / 0 | 11.3 | 2.40 | 0.58 | 1.55 |
| w6-before-b | ba81c77 | 18:54 | 4101 | 83.9 / 332 | 9.7 | 3 / 0 | 11.4 | 2.04 | 0.60 | 0.35 |
| w6-before-b | ba81c77 | 18:54 | 4102 | 82.3 / 312 | 10.1 | 10 / 0 | 11.9 | 2.15 | 0.57 | 0.38 |
| w6-before-b | ba81c77 | 18:55 | 4103 | 84.7 / 285 | 11.9 | 3 / 0 | 11.8 | 2.12 | 0.65 | 1.81 |
| w6-before-b | 1615a32 | 19:09 | 4101 | 77.9 / 153 | 5.9 | 0 / 0 | 11.8 | 2.14 | 0.58 | 1.53 |
| w6-before-b | 1615a32 | 19:23 | 4102 | 78.4 / 155 | 6.1 | 0 / 0 | 11.9 | 2.13 | 0.58 | 0.43 |
| w6-before-b | 1615a32 | 19:37 | 4103 | 78.1 / 155 | 4.27 | 0 / 0 | 11.9 | 2.13 | 0.33 | 0.19 |
| w6-before-c | a3024ce | 18:15 | 6101 | 82.6 / 168 | 6.6 | 0 / 0 | 11.3 | 2.41 | 0.57 | 0.56 |

## W6's histories

| Run | Build | Start | Seed | Writes | p50 / p99 | Retries / failed | Write amplification |
|---|---|---|---|---|---|---|---|
| w6-write | a3024ce | 18:00 | 101 | 2,999,699 | 60.9 / 11,274 | 115,507 / 0 | 1.43 |
| w6-write | ba81c77 | 18:41 | 101 | 2,999,699 | 72.4 / 1,468 | 0 / 0 | 1.45 |
| w6-write | ba81c77 | 18:41 | 102 | 3,002,216 | 69.7 / 1,237 | 0 / 0 | 1.43 |
| w6-write | ba81c77 | 18:42 | 103 | 2,999,617 | 148 / 1,787 | 0 / 0 | 1.41 |
| w6-write | 1615a32 | 18:56 | 101 | 2,999,699 | 54.8 / 102 | 0 / 0 | 1.56 |
| w6-write | 1615a32 | 19:10 | 102 | 3,002,216 | 54.1 / 123 | 1,630 / 0 | 1.56 |
| w6-write | 1615a32 | 19:24 | 103 | 2,999,617 | 50.7 / 93.3 | 0 / 0 | 1.60 |

## W7

| Run | Build | Start | Seed | p50 / p99 | CPU ms | Retries / failed | GETs | MB | Store cores | Lateness p99 | Commit p99 before / during |
|---|---|---|---|---|---|---|---|---|---|---|---|
| w7 | a3024ce | 18:07 | 101 | 66.3 / 195 | 7.2 | 0 / 0 | 10.4 | 2.39 | 1.46 | 0.26 | 105 / 97.5 |
| w7 (exit 1) | ba81c77 | 18:59 | 101 | 4,865 / 36,373 | 12.3 | 98,288 / 3 | 10.5 | 1.34 | 1.40 | 14.4 | 96.5 / 2,768 |
| w7 | 1615a32 | 19:01 | 101 | 64.2 / 189 | 6.8 | 0 / 0 | 10.3 | 2.11 | 1.48 | 0.23 | 98.8 / 95.9 |
| w7 (exit 1) | ba81c77 | 19:08 | 102 | 9,563 / 56,103 | 14.6 | 188,319 / 126 | 12.9 | 1.24 | 1.42 | 16.9 | 96.7 / 2,600 |
| w7 | 1615a32 | 19:10 | 102 | 63.2 / 189 | 6.2 | 0 / 0 | 10.3 | 2.12 | 1.37 | 0.22 | 105 / 96.2 |
| w7 (exit 1) | ba81c77 | 19:17 | 103 | 29,998 / 60,130 | 17.3 | 408,470 / 3,353 | 13.1 | 1.06 | 1.41 | 321 | 100 / 3,632 |
| w7 | 1615a32 | 19:20 | 103 | 63.3 / 191 | 6.3 | 0 / 0 | 10.3 | 2.12 | 1.40 | 0.25 | 99.6 / 98.6 |

## W8

| Run | Build | Start | Seed | W1 p50 / p99 | W8_remote p50 / p99 | W8_moved p50 / p99 |
|---|---|---|---|---|---|---|
| w8 | a3024ce | 18:12 | 101 | 79.7 / 163 | 257 / 358 | 82.3 / 168 |
| w8 | 1615a32 | 18:58 | 101 | 75.5 / 150 | 250 / 330 | 76.3 / 157 |
| w8 | ba81c77 | 18:58 | 101 | 79.2 / 185 | 606 / 724 | 801 / 990 |
| w8 | 1615a32 | 19:05 | 102 | 72.9 / 148 | 250 / 341 | 75.8 / 154 |
| w8 | ba81c77 | 19:08 | 102 | 77.1 / 156 | 608 / 713 | 814 / 1,032 |
| w8 | 1615a32 | 19:12 | 103 | 74.4 / 144 | 251 / 352 | 76.0 / 142 |
| w8 | ba81c77 | 19:18 | 103 | 73.7 / 166 | 604 / 724 | 837 / 979 |

## Q1 and Q2

| Run | Build | Start | Seed | Q1 % / at ideal time | Q2 % | Mean / worst ratio | Worst | Timeouts and errors | Large / small scan ratio |
|---|---|---|---|---|---|---|---|---|---|
| cold-sql | a3024ce | 18:19 | 101 | 88.5 / 92.3 | 87.7 | 0.57 / 1.87 | commerce/retention-delete-100000 | 0 | 1.14 / 1.26 |
| cold-sql | 1615a32 | 18:55 | 101 | 90.4 / 92.3 | 92.3 | 0.49 / 1.26 | commerce/migrate-update-all | 0 | 1.31 / 1.84 |
| cold-sql (exit 1) | ba81c77 | 18:57 | 101 | 50.0 / 92.3 | 46.2 | 1.53 / 28.9 | commerce/migrate-drop-column | 10 | 7.9 / 15.2 |
| cold-sql | 1615a32 | 19:04 | 102 | 86.5 / 92.3 | 90.8 | 0.53 / 2.40 | commerce/migrate-update-all | 0 | 1.30 / 1.50 |
| cold-sql (exit 1) | ba81c77 | 19:06 | 102 | 59.6 / 92.3 | 53.8 | 1.44 / 29.7 | commerce/migrate-drop-column | 8 | 8.6 / 15.6 |
| cold-sql | 1615a32 | 19:12 | 103 | 88.5 / 92.3 | 90.8 | 0.53 / 1.32 | commerce/migrate-update-all | 0 | 1.27 / 1.74 |
| cold-sql (exit 1) | ba81c77 | 19:14 | 103 | 57.7 / 92.3 | 53.8 | 1.41 / 29.5 | commerce/migrate-drop-column | 8 | 9.1 / 15.5 |
| held-out (exit 1) | ba81c77 | 18:54 | 101 | 80.0 / 100 | 68.4 | 0.88 / 16.5 | assistant/backfill-last-active | 3 |  |
| held-out | 1615a32 | 18:56 | 101 | 100 / 100 | 97.4 | 0.42 / 1.03 | assistant/backfill-last-active | 0 |  |
| held-out (exit 1) | ba81c77 | 19:05 | 102 | 70.0 / 93.3 | 65.8 | 1.02 / 24.9 | assistant/backfill-last-active | 3 |  |
| held-out | 1615a32 | 19:07 | 102 | 90.0 / 93.3 | 97.4 | 0.46 / 1.08 | assistant/add-projects | 0 |  |
| held-out (exit 1) | ba81c77 | 19:14 | 103 | 76.7 / 96.7 | 68.4 | 0.89 / 24.0 | assistant/backfill-last-active | 3 |  |
| held-out | 1615a32 | 19:16 | 103 | 96.7 / 96.7 | 100 | 0.46 / 0.90 | assistant/backfill-last-active | 0 |  |

## `cold-storm` and `cold-deploy`

| Run | Build | Start | Seed | p50 / p99 | % within 450 | CPU ms | Retries / failed | GETs | MB | Store cores | Lateness p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| cold-deploy | a3024ce | 18:21 | 101 | 177 / 2,215 | 85.8 | 9.5 | 510 / 0 | 7.9 | 1.87 | 1.91 | 2.59 |
| cold-deploy (exit 1) | ba81c77 | 18:54 | 101 | 9,395 / 55,969 | 4.97 | 15.2 | 189,244 / 101 | 13.1 | 1.36 | 1.49 | 3.64 |
| cold-deploy | 1615a32 | 18:58 | 101 | 130 / 249 | 100 | 6.4 | 0 / 0 | 7.4 | 2.15 | 1.53 | 1.26 |
| cold-deploy (exit 1) | ba81c77 | 19:04 | 102 | 19,797 / 60,015 | 2.25 | 16.5 | 278,732 / 1,263 | 16.3 | 1.53 | 1.58 | 3.83 |
| cold-deploy | 1615a32 | 19:08 | 102 | 128 / 247 | 100 | 6.3 | 0 / 0 | 7.5 | 2.21 | 1.59 | 0.46 |
| cold-deploy (exit 1) | ba81c77 | 19:14 | 103 | 5,268 / 47,379 | 8.2 | 14.7 | 128,508 / 25 | 9.9 | 1.30 | 1.38 | 2.19 |
| cold-deploy | 1615a32 | 19:17 | 103 | 131 / 250 | 100 | 6.7 | 0 / 0 | 7.5 | 2.19 | 1.65 | 1.19 |
| cold-spike-100 | a3024ce | 18:05 | 101 | 2,676 / 25,501 | 27.8 | 32.5 | 21,559 / 0 | 74.0 | 2.72 | 1.68 | 5.00 |
| cold-spike-50 (exit 1) | ba81c77 | 18:54 | 101 | 15,469 / 60,006 | 17.2 | 86.1 | 23,651 / 225 | 82.6 | 3.86 | 1.35 | 2.61 |
| cold-spike-50 | 1615a32 | 18:57 | 101 | 198 / 452 | 99.0 | 28.4 | 0 / 0 | 102 | 3.01 | 1.14 | 0.57 |
| cold-spike-50 (exit 1) | ba81c77 | 19:04 | 102 | 16,307 / 60,005 | 18.3 | 87.1 | 26,813 / 314 | 82.7 | 3.83 | 1.23 | 1.17 |
| cold-spike-50 | 1615a32 | 19:07 | 102 | 198 / 531 | 97.9 | 26.7 | 0 / 0 | 101 | 3.08 | 1.12 | 1.19 |
| cold-spike-50 | ba81c77 | 19:14 | 103 | 1,367 / 21,877 | 23.9 | 66.4 | 4,202 / 0 | 94.2 | 4.76 | 1.47 | 3.16 |
| cold-spike-50 | 1615a32 | 19:16 | 103 | 193 / 445 | 99.1 | 27.9 | 0 / 0 | 99.2 | 3.05 | 1.10 | 1.53 |
| cold-storm-100 (exit 1) | ba81c77 | 18:59 | 101 | 54,627 / 60,019 | 0.17 | 59.6 | 127,256 / 2,759 | 55.6 | 2.37 | 1.37 | 2.83 |
| cold-storm-100 | 1615a32 | 19:02 | 101 | 211 / 506 | 97.8 | 25.6 | 0 / 0 | 93.1 | 2.73 | 1.52 | 2.36 |
| cold-storm-100 (exit 1) | ba81c77 | 19:08 | 102 | 55,700 / 60,012 | 0.25 | 59.5 | 129,345 / 2,828 | 54.8 | 2.31 | 1.40 | 2.65 |
| cold-storm-100 | 1615a32 | 19:12 | 102 | 229 / 566 | 95.8 | 28.1 | 0 / 0 | 83.1 | 2.42 | 1.63 | 3.30 |
| cold-storm-100 (exit 1) | ba81c77 | 19:18 | 103 | 59,190 / 60,014 | 0.17 | 57.1 | 127,740 / 3,257 | 51.8 | 2.23 | 1.26 | 0.99 |
| cold-storm-100 | 1615a32 | 19:21 | 103 | 212 / 474 | 98.7 | 26.3 | 0 / 0 | 91.4 | 2.72 | 1.52 | 2.18 |

## Q3

| Run | Build | Start | Seed | FTS5 per second / ratio to local | Large values, MB/s |
|---|---|---|---|---|---|
| q3 | a3024ce | 18:25 | 101 | 679 / 0.58 | 95.9 |
| q3 | ba81c77 | 18:57 | 101 | 28.4 / 0.02 | 15.2 |
| q3 | 1615a32 | 18:59 | 101 | 667 / 0.58 | 85.6 |
| q3 | ba81c77 | 19:08 | 102 | 32.7 / 0.03 | 16.4 |
| q3 | 1615a32 | 19:09 | 102 | 608 / 0.46 | 78.8 |
| q3 | ba81c77 | 19:17 | 103 | 31.7 / 0.03 | 16.6 |
| q3 | 1615a32 | 19:19 | 103 | 685 / 0.44 | 96.2 |

## P1

| Run | Build | Start | Seed | Reads/s | µs / GETs / bytes per miss | p50 / p99 |
|---|---|---|---|---|---|---|
| p1 | a3024ce | 18:24 | 101 | 4,954 | 240 / 1.09 / 8,135 | 27.7 / 105 |
| p1 | ba81c77 | 19:00 | 101 | 3,073 | 1,030 / 1.21 / 30,932 | 1,141 / 12,650 |
| p1 | 1615a32 | 19:01 | 101 | 4,959 | 242 / 1.09 / 8,141 | 27.9 / 106 |
| p1 | ba81c77 | 19:10 | 102 | 3,676 | 876 / 1.13 / 28,936 | 58.7 / 7,248 |
| p1 | 1615a32 | 19:11 | 102 | 4,977 | 188 / 1.09 / 8,138 | 27.3 / 107 |
| p1 | ba81c77 | 19:20 | 103 | 2,563 | 1,115 / 1.19 / 30,264 | 3,045 / 17,012 |
| p1 | 1615a32 | 19:21 | 103 | 4,953 | 163 / 1.09 / 8,150 | 27.3 / 106 |

## X1

| Run | Build | Start | Seed | Reads/s | Node / store / generator cores | µs per read | GETs/s | % failed | Wake p50 / p99 | Commit p50 / p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| x1 | a3024ce | 18:02 | 101 | 12,656 | 3.29 / 0.92 / 0.68 | 260 | 7,298 | 0 | 121 / 520 | 75.5 / 226 |
| x1 | ba81c77 | 18:54 | 101 | 7,913 | 4.41 / 1.39 / 0.45 | 557 | 4,877 | 36.9 | 4,429 / 13,690 | 4,362 / 20,670 |
| x1 | 1615a32 | 18:57 | 101 | 12,658 | 3.04 / 0.95 / 0.67 | 240 | 7,461 | 0 | 111 / 495 | 75.5 / 220 |
| x1 | ba81c77 | 19:03 | 102 | 6,533 | 4.07 / 1.45 / 0.39 | 622 | 2,736 | 51.2 | 9,395 / 15,167 | 10,469 / 21,206 |
| x1 | 1615a32 | 19:05 | 102 | 13,438 | 3.29 / 1.01 / 0.72 | 245 | 7,350 | 0 | 104 / 537 | 72.4 / 214 |
| x1 | ba81c77 | 19:12 | 103 | 8,847 | 4.47 / 1.26 / 0.46 | 506 | 4,127 | 24.2 | 3,221 / 11,677 | 3,053 / 18,522 |
| x1 | 1615a32 | 19:15 | 103 | 11,727 | 3.52 / 1.09 / 0.71 | 301 | 6,625 | 0 | 108 / 554 | 78.6 / 226 |

## X2

| Run | Build | Start | Seed | Capacity, reads/s, before / after | Goodput % | p99 ratio of reads / commits / wakes | Afterwards |
|---|---|---|---|---|---|---|---|
| x2 | a3024ce | 18:09 | 101 | 22,371 / 26,506 | 90.2 | 11.3 / 1.22 / 1.23 | 0.98 / 0.80 / 0.96 |
| x2 | ba81c77 | 18:54 | 101 | 14,844 / 18,587 | 108 | 5.2 / 6.0 / 4.91 | 2.31 / 1.93 / 2.02 |
| x2 | 1615a32 | 18:57 | 101 | 31,024 / 32,773 | 90.3 | 11.4 / 1.14 / 1.32 | 1.00 / 0.89 / 1.32 |
| x2 | ba81c77 | 19:04 | 102 | 16,410 / 17,486 | 88.4 | 3.66 / 11.7 / 3.99 | 2.34 / 2.07 / 1.12 |
| x2 | 1615a32 | 19:07 | 102 | 36,182 / 35,963 | 97.2 | 10.3 / 1.16 / 1.22 | 0.99 / 0.87 / 1.04 |
| x2 | ba81c77 | 19:14 | 103 | 18,634 / 22,733 | 99.4 | 5.9 / 5.7 / 3.46 | 3.40 / 2.24 / 1.66 |
| x2 | 1615a32 | 19:17 | 103 | 31,874 / 29,173 | 108 | 10.5 / 1.11 / 1.35 | 1.00 / 0.85 / 1.36 |

## C1 and C2

| Run | Build | Start | Seed | Commits/s | p50 / p99 | Tail MiB | Node cores |
|---|---|---|---|---|---|---|---|
| c1 | a3024ce | 18:30 | 101 | 1,664 | 47.1 / 87.0 | 4.03 | 0.68 |
| c1 | ba81c77 | 19:01 | 101 | 1,663 | 48.8 / 93.1 | 4.04 | 0.73 |
| c1 | 1615a32 | 19:02 | 101 | 1,662 | 48.8 / 89.1 | 4.03 | 0.67 |
| c1 | ba81c77 | 19:11 | 102 | 1,657 | 48.6 / 91.8 | 4.04 | 0.80 |
| c1 | 1615a32 | 19:11 | 102 | 1,659 | 47.8 / 87.3 | 4.05 | 0.65 |
| c1 | ba81c77 | 19:21 | 103 | 1,650 | 48.1 / 94.6 | 4.04 | 0.70 |
| c1 | 1615a32 | 19:22 | 103 | 1,657 | 47.7 / 86.2 | 4.04 | 0.63 |
| c1-express | ba81c77 | 19:03 | 101 | 1,666 | 10.7 / 19.4 | 2.95 | 0.96 |
| c1-express | 1615a32 | 19:03 | 101 | 1,666 | 10.6 / 17.0 | 2.71 | 0.95 |
| c1-express | ba81c77 | 19:12 | 102 | 1,660 | 10.4 / 18.2 | 2.90 | 0.83 |
| c1-express | 1615a32 | 19:13 | 102 | 1,661 | 10.6 / 16.7 | 2.83 | 0.95 |
| c1-express | ba81c77 | 19:23 | 103 | 1,660 | 10.3 / 18.1 | 2.82 | 0.81 |
| c1-express | 1615a32 | 19:23 | 103 | 1,660 | 10.4 / 16.5 | 2.48 | 0.88 |
| c2 | a3024ce | 18:24 | 101 | 10,437 | 59.0 / 133 | 7.3 | 1.82 |
| c2 | ba81c77 | 19:03 | 101 | 10,423 | 60.4 / 575 | 7.2 | 1.39 |
| c2 | 1615a32 | 19:03 | 101 | 10,438 | 54.1 / 116 | 7.1 | 1.43 |
| c2 | ba81c77 | 19:13 | 102 | 10,492 | 62.1 / 355 | 12.2 | 1.32 |
| c2 | 1615a32 | 19:13 | 102 | 10,478 | 54.5 / 120 | 6.6 | 1.42 |
| c2 | ba81c77 | 19:23 | 103 | 10,423 | 60.3 / 610 | 8.9 | 1.30 |
| c2 | 1615a32 | 19:23 | 103 | 10,461 | 53.6 / 104 | 7.8 | 1.45 |

## R1 on 3 cores

| Run | Build | Start | Seed | Reads/s per core | Node / generator cores | p99 / lateness at half load |
|---|---|---|---|---|---|---|
| r1 | a3024ce | 18:24 | 101 | 25,386 | 2.97 / 2.48 | 2.90 / 1.02 |
| r1 | ba81c77 | 18:54 | 101 | 47,167 | 3.00 / 3.48 | 3.77 / 0.41 |
| r1 | 1615a32 | 18:55 | 101 | 39,874 | 2.99 / 3.02 | 1.84 / 0.23 |
| r1 | ba81c77 | 18:55 | 102 | 55,126 | 2.99 / 3.60 | 1.00 / 0.35 |
| r1 | 1615a32 | 18:56 | 102 | 45,722 | 3.00 / 3.10 | 1.54 / 0.29 |
| r1 | ba81c77 | 18:56 | 103 | 47,583 | 3.00 / 2.96 | 0.83 / 0.15 |
| r1 | 1615a32 | 18:57 | 103 | 37,783 | 3.00 / 2.88 | 1.87 / 0.29 |

## R2 and R3

| Run | Build | Start | Seed | Lag p99 over RTT / 2 | % by the replica |
|---|---|---|---|---|---|
| r2 | a3024ce | 18:26 | 101 | 8.9 | 100 |
| r2 | ba81c77 | 19:00 | 101 | 33.0 | 99.8 |
| r2 | 1615a32 | 19:02 | 101 | 6.3 | 100 |
| r2 | ba81c77 | 19:10 | 102 | 523 | 94.3 |
| r2 | 1615a32 | 19:11 | 102 | 4.95 | 100 |
| r2 | ba81c77 | 19:20 | 103 | 55.0 | 99.5 |
| r2 | 1615a32 | 19:21 | 103 | 4.69 | 100 |

## F2 and RSS

| Run | Build | Start | Seed | Reads p99 alone / beside | Commits p99 alone / beside | Wakes p99 alone / beside | Retries beside | Peak RSS MiB |
|---|---|---|---|---|---|---|---|---|
| f2-cold | 1615a32 | 19:00 | 101 | 10.5 / 30.9 | 140 / 180 | 247 / 288 | 0 | 1,569 |
| f2-cold | ba81c77 | 19:01 | 101 | 11,912 / 16,408 | 9,362 / 12,784 | 10,838 / 39,997 | 40,148 | 1,767 |
| f2-cold | 1615a32 | 19:10 | 102 | 5.1 / 37.5 | 135 / 167 | 198 / 281 | 0 | 1,500 |
| f2-cold | ba81c77 | 19:11 | 102 | 11,945 / 18,187 | 11,107 / 10,972 | 10,469 / 42,681 | 37,231 | 1,884 |
| f2-cold | 1615a32 | 19:19 | 103 | 6.2 / 33.9 | 131 / 172 | 211 / 300 | 0 | 1,569 |
| f2-cold | ba81c77 | 19:20 | 103 | 18,858 / 19,730 | 16,744 / 9,429 | 18,455 / 37,581 | 35,551 | 1,739 |
| f2-cte | ba81c77 | 18:56 | 101 | 11.5 / 317 | 100 / 298 | 219 / 5,100 | 238 | 6,061 |
| f2-cte | 1615a32 | 18:57 | 101 | 4.28 / 4.28 | 93.3 / 93.8 | 175 / 188 | 0 | 8,940 |
| f2-cte | ba81c77 | 19:06 | 102 | 6.6 / 18.7 | 99.4 / 397 | 195 / 2,970 | 145 | 6,404 |
| f2-cte | 1615a32 | 19:07 | 102 | 3.70 / 4.39 | 102 / 91.8 | 168 / 186 | 0 | 9,113 |
| f2-cte | ba81c77 | 19:16 | 103 | 5.3 / 196 | 93.8 / 492 | 200 / 3,540 | 167 | 6,590 |
| f2-cte | 1615a32 | 19:17 | 103 | 0.77 / 1.18 | 91.0 / 93.3 | 157 / 188 | 0 | 9,135 |
| f2-memory | a3024ce | 18:28 | 101 | 3.19 / 191 | 183 / 326 | 165 / 287 | 1 | 886 |
| f2-memory | ba81c77 | 18:58 | 101 | 92.8 / 789 | 235 / 1,493 | 528 / 2,466 | 346 | 860 |
| f2-memory | 1615a32 | 18:59 | 101 | 4.06 / 56.9 | 144 / 289 | 174 / 200 | 0 | 835 |
| f2-memory | ba81c77 | 19:08 | 102 | 243 / 690 | 1,212 / 1,074 | 1,351 / 2,433 | 145 | 855 |
| f2-memory | 1615a32 | 19:09 | 102 | 4.82 / 59.4 | 155 / 306 | 174 / 225 | 0 | 844 |
| f2-memory | ba81c77 | 19:18 | 103 | 95.7 / 631 | 262 / 1,464 | 504 / 2,475 | 193 | 858 |
| f2-memory | 1615a32 | 19:18 | 103 | 1.45 / 33.5 | 160 / 271 | 162 / 193 | 0 | 848 |
| f2-scan | a3024ce | 18:27 | 101 | 1.33 / 4.46 | 93.3 / 131 | 177 / 178 | 0 | 2,803 |
| f2-scan | ba81c77 | 18:54 | 101 | 4.75 / 22.4 | 192 / 133 | 239 / 304 | 0 | 3,495 |
| f2-scan | 1615a32 | 18:55 | 101 | 4.24 / 5.2 | 95.4 / 112 | 167 / 158 | 0 | 6,812 |
| f2-scan | ba81c77 | 19:04 | 102 | 3.28 / 21.3 | 110 / 115 | 198 / 441 | 0 | 3,352 |
| f2-scan | 1615a32 | 19:05 | 102 | 5.8 / 4.87 | 91.5 / 102 | 161 / 159 | 0 | 6,810 |
| f2-scan | ba81c77 | 19:14 | 103 | 4.28 / 32.7 | 211 / 137 | 214 / 350 | 0 | 3,416 |
| f2-scan | 1615a32 | 19:15 | 103 | 1.07 / 2.00 | 92.8 / 132 | 169 / 163 | 0 | 6,849 |

## Idle memory

| Run | Build | Start | Seed | KiB per database |
|---|---|---|---|---|
| m1-idle | a3024ce | 18:29 | 101 | 348 |
| m1-idle | ba81c77 | 19:00 | 101 | 485 |
| m1-idle | 1615a32 | 19:01 | 101 | 234 |
| m1-idle | ba81c77 | 19:10 | 102 | 694 |
| m1-idle | 1615a32 | 19:11 | 102 | 191 |
| m1-idle | ba81c77 | 19:20 | 103 | 334 |
| m1-idle | 1615a32 | 19:21 | 103 | 286 |

## `warm-sql`

| Run | Build | Start | Seed | Statement ratio: mean / max / cases over 2 | Request ratio |
|---|---|---|---|---|---|
| warm-sql | a3024ce | 18:29 | 101 | 1.16 / 8.9 / 1 | 1.40 |
| warm-sql | ba81c77 | 19:02 | 101 | 1.32 / 35.7 / 10 | 1.67 |
| warm-sql | 1615a32 | 19:04 | 101 | 1.12 / 5.3 / 3 | 1.37 |
| warm-sql | ba81c77 | 19:12 | 102 | 1.46 / 42.1 / 10 | 1.76 |
| warm-sql | 1615a32 | 19:13 | 102 | 1.19 / 8.0 / 3 | 1.43 |
| warm-sql | ba81c77 | 19:22 | 103 | 1.27 / 37.4 / 8 | 1.57 |
| warm-sql | 1615a32 | 19:23 | 103 | 1.26 / 9.3 / 8 | 1.51 |
