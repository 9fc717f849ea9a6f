# Releases 0.1.0, 0.2.0 and 0.3.0 compared

The [method](earlier-figures.md#method) is that of the performance page. Times are in ms, misses are bold, and 60,000 is the timeout. In the first table, "Measured" is `0cd8dcd` (0.3.0), whose three runs
alternate with release 0.2.0 (`9303804`). Elsewhere it is the median of three runs of `1615a32` (0.2.0) that alternate with release 0.1.0 (`ba81c77`) on one machine.

## 0.3.0 against 0.2.0

| Measure | Measured | 0.2.0 |
|---|---|---|
| Wake p50 at 417/s for 20 s | 82.6, 83.4, 81.0 | 81.8, 82.8, 81.8 |
| Their p99 | 334, 334, 333 | 330, 327, 330 |
| Warm point reads/s per core | **25,834**, **26,918**, **24,342** | 30,071, 28,451, 24,785 |
| p99 at half that load | **5.05**, 1.42, 1.03 | 2.38, 12.4, 1.06 |
| Commit p50 on cached pages | 46.5, 47.6, 47.3 | 48.9, 46.5, 47.4 |
| Their p99 | 95.4, 92.3, 92.3 | 94.9, 92.0, 93.1 |

## Wake storm

| Schema | All (range) | All, 0.1.0 | W1: lookup | W2: previous rows | W3: list, join, range | W4: page load | W5: write |
|---|---|---|---|---|---|---|---|
| `shop` | 336 (333–339) | 518 (450–522) | 157 (210) | 91 (115) | 283 (284) | 392 (511) | 236 (255) |
| `helpdesk` | 384 (383–387) | 18,254 † | 170 (210) | 104 (115) | 282 (252) | 461 (511) | 266 (255) |
| `metering` | 419 (418–419) | 761 † | 168 (210) | 91 (115) | 254 (245) | 491 (556) | 257 (302) |
| `documents` | 396 (389–406) | 2,156 † | 187 (260) | 110 (115) | 275 (262) | 512 (604) | 268 (255) |
| `wide` | 403 (395–406) | 11,979 † | 218 (210) | 115 (115) | **347** (284) | 521 (468) | 285 (255) |
| `chat` | 617 (614–627) | 5,201 † | 202 (227) | 117 (115) | **380** (325) | 719 (751) | 286 (302) |
| `uuid` | 765 (742–784) | 42,279 † | **287** (210) | **200** (115) | **677** (365) | **902** (604) | **377** (302) |

| Schema | p50 | Serial rounds | GETs | CPU ms | MB | $ per million | With every sleep |
|---|---|---|---|---|---|---|---|
| `shop` | 82 | 3.7 | 29.2 | **7.6** | **2.26** | **20.4** | **24.3** |
| `helpdesk` | 96 | 4.1 | 35.0 | 10.5 | 3.32 | 22.7 | 26.5 |
| `metering` | 101 | 4.6 | 36.2 | 8.5 | 2.57 | 23.2 | 27.1 |
| `documents` | 93 | 4.2 | 32.4 | 10.2 | 3.18 | 21.7 | 25.4 |
| `wide` | 111 | 4.5 | 35.1 | 11.4 | 3.97 | 22.8 | 26.5 |
| `chat` | 106 | 5.2 | 53.4 | 12.7 | 3.96 | 30.1 | 33.8 |
| `uuid` | 159 | 6.1 | 54.7 | **15.3** | **3.66** | 30.5 | 34.2 |
| `shop`, 0.1.0 | 96 | 3.7 | 25.1 | 11.8 | 2.61 | 20.4 | 25.5 |

|  | `shop` | `helpdesk` | `metering` | `documents` | `wide` | `chat` | `uuid` | `s3-correlated` | `s3-slow` |
|---|---|---|---|---|---|---|---|---|---|
| Roofline | 392 | 392 | 430 | 469 | 355 | 581 | 469 | 392 | 579 |
| Measured | 360 | 426 | 433 | 420 | **420** | **736** | **9,865** | **490** | 541 |
| 0.1.0 | 33,219 | 60,130 | 5,704 | 59,995 | 60,130 | 60,130 | 82,410 | 31,407 | 12,482 |

## Applications' SQL on cold databases

| Id | Measure | Target | Measured | 0.1.0 |
|---|---|---|---|---|
| Q1 | % of 52 first queries within 450 ms | ≥ 97 | **88.5** | 57.7 |
| Q1 | % of 30 held-out ones | ≥ 97 | **96.7** | 76.7 |
| Q2 | % of 65 queries and migrations within twice their ideal time | 100 | **90.8** | 53.8 |
| Q2 | % of 38 held-out ones | 100 | **97.4** | 68.4 |
| Q2 | Bytes fetched to scan a table of 207 MB compressed, relative to that | ≤ 1.3 | 1.30 | 8.6 |
| Q2 | The same for 5 MB, with the wake's bytes | ≤ 1.3 | **1.74** | 15.5 |
| Q3 | Concurrent FTS5 updates, relative to local SQLite | ≥ 0.5 | **0.46** | 0.03 |
| Q3 | 100 KB values, MB/s | ≥ 100 | **85.6** | 16.4 |

| Load | Cores | p50 | p99 | % within 450 ms | p99 of 0.1.0 |
|---|---|---|---|---|---|
| 100 wakes/s | 4 | 212 | 506 | 97.8 | 60,014 |
| 50 wakes/s with a spike | 4 | 198 | 452 | 99.0 | 60,005 |
| 417 wakes/s, one run | 8 | 394 | 4,329 | 53.9 | not run |
| 417 wakes/s with a spike, two runs | 8 | 6,291–18,321 | 16,777–60,003 | 27.5–28.5 | not run |
| 20,000 migrations in a minute | 4 | 130 | 249 | 100 | 55,969 |

## Other targets

| Id | Measure | Target | Measured | 0.1.0 |
|---|---|---|---|---|
| W6 | W1's p99 at 20 GB, relative to 2 GB, at 100/s | ≤ 1.2 | 1.09 | 2.04 |
| W6 | The same after 10 minutes of 5,000 random writes/s | ≤ 1.2 | 1.05 | 4.00 |
| W7 | p99 of 20,000 wakes in a minute on one partition | ≤ 400 | 189 | 56,103 |
| W7 | Other commits' p99, relative to before | ≤ 1.5 | 0.97 | 28.7 |
| W8 | p99 above W1's, from a region 150 ms away | ≤ 180 | **193** | 557 |
| W8 | p99 after a move, relative to W1's | ≤ 1.2 | 1.04 | 5.9 |
| P1 | CPU µs per page miss | ≤ 100 | **188** | 1,030 |
| P1 | GETs per miss | ≤ 1.5 | 1.09 | 1.19 |
| X1 | CPU µs per read at a tenth of a region's peak with 10% misses, writes and wakes included, 5 cores | ≤ 48 | **245** | 557 |
| X1 | Cores for the region's 125,000 reads/s, **extrapolated** from that | ≤ 6 | **30.6** | 69.6 |
| X1 | Wake p99 at that tenth, of about 200 wakes | ≤ 450 | **537** | 13,690 |
| X1 | Commit p50 / p99 there, with their page misses | ≤ 55 / 130 | **75.5** / **220** | 4,362 / 20,670 |
| X2 | Goodput at 3 times the capacity of 2 cores, % of it | ≥ 85 | 97.2 | 99.4 |
| X2 | p99 of admitted commits, wakes, relative to normal | ≤ 2 | 1.14, 1.32 | 6.0, 3.99 |
| X2 | p99 of reads, commits, wakes from 5 s afterwards, relative to normal | about 1 | 1.00, 0.87, **1.32** | 2.34, 2.07, 1.66 |
| C1 | Commit p50 on cached pages, 1,667/s | ≤ 55 | 47.8 | 48.6 |
| C1 | Their p99 | ≤ 130 | 87.3 | 93.1 |
| C1 | Their p99 on `express` | ≤ 20 | 16.7 | 18.2 |
| C2 | Commits/s of one database, of 10,500 offered | ≥ 10,000 | 10,461 | 10,423 |
| C2 | Its log tail, MiB | ≤ 16 | 7.1 | 8.9 |
| R1 | Warm point reads/s per core of 8 | ≥ 60,000 | **30,668** | 35,688 |
| R1 | p99 at half that load | ≤ 2 | 1.30 | 0.71 |
| R2 | p99 lag of one replica above RTT / 2, at 5,000 writes/s | ≤ 10 | 4.95 | 55.0 |
| R3 | % of bounded reads that it serves | ≥ 99 | 100 | 99.5 |
| F2 | Others' p99 of reads, commits, wakes, relative to normal, beside scans and bulk writes | ≤ 2 | 1.24, 1.17, 0.96 | 6.5, 0.69, 1.63 |
| F2 | Beside 600 recursive queries | ≤ 2 | 1.19, 1.01, 1.11 | 27.5, 4.00, 17.7 |
| F2 | Beside cold scans of 60 databases under 2 GiB | ≤ 2 | **5.5**, 1.28, 1.42 | 1.38, 0.99, 3.69 |
| F2 | Beside 64 memory-heavy tenants under 1 GiB | ≤ 2 | **14.0**, 1.97, 1.19 | 6.6, 5.6, 4.67 |
| F2 | Others' refused requests in the worst of all those runs | 0 | 0 | 40,148 |
| M1 | Peak RSS under that limit of 1 GiB, MiB, worst run | ≤ 1,024 | 848 | 860 |
| M1 | KiB per awake idle database with 100 tables | ≤ 1,024 | 234 | 485 |
| | Warm statement time relative to local SQLite, geometric mean of 55 cases, profile `local` | | 1.19 | 1.32 |
| | Cases above 2 × | 0 | **3** | 10 |

## Notes

- A core of 0.3.0 served 2% to 14% fewer warm reads than 0.2.0. In the runs with 5.05 and 12.4 ms, the generator itself was 3 and 10 ms late at p99. The commits made 79 PUTs/s instead of 73.
- Of the storms on 8 cores, only `shop` alternated with 0.1.0. † is one run, on another machine of the same type; `helpdesk` and `uuid` ran beside a second storm, and `uuid` for only 12 s.
- Demand paging with hedges (`8eedd37`) has a p99 of 2,827–4,614 on `shop`, in storms of 12 s.
- The third table of the wake storm is on 4 cores at 208 wakes/s. There, 0.1.0's runs of `shop` range from 432 to 49,258.
- 0.1.0 is overloaded in W7, P1 and X1, and beside cold scans it takes 10 s even without the noise, so those ratios understate its delay.
- In X2 the capacity of 0.1.0 is 16,410 reads/s against 31,874. It has no [sandbox](../docs/sandbox.md), and serves more warm reads per core.
- W6's builds did not alternate.

## 0.3.0 against 439c70f7

N1 is a wake with nothing cached: p99 ≤ 500, and ≤ 280 for `shop`. D1 is a wake from the node's [disk cache](../docs/disk-cache.md), with nothing in memory: p50 ≤ 30, p99 ≤ 120 and CPU ≤ 8 ms.
**N1 is missed, except in one run of `shop`. D1 is met only by `shop`, in two runs of three.**

Each cell has all three runs, alternating between `f749712` (0.3.0, which has no disk cache) and `439c70f7` (shortly before 0.4.0). Costs are per wake. No request in these runs failed or was retried.

| Workload | Release, target | p50 | p99 | CPU ms | GETs | MB from the store | $ per million | Disk reads |
|---|---|---|---|---|---|---|---|---|
| `shop` | 0.3.0, N1 | 81.8, 79.7, 81.8 | **341**, **333**, **333** | 7.53, 7.63, 8.00 | 28.9, 28.1, 28.8 | 2.26, 2.25, 2.26 | 20.2, 20.1, 20.3 |  |
| `shop` | 0.4.0, N1 | 80.7, 81.5, 79.2 | **292**, 279, **289** | 8.71, 8.56, 8.33 | 36.7, 37.0, 35.1 | 2.31, 2.32, 2.29 | 20.6, 20.7, 20.0 | 0, 0, 0 |
| `shop` | 0.4.0, D1 | 24.8, 24.6, 24.2 | **131**, 106, 106 | 4.56, 4.26, 4.33 | 2.41, 2.35, 2.35 | 0.012, 0.008, 0.008 | 6.94, 6.94, 6.87 | 37.6, 37.3, 38.5 |
| `uuid` | 0.3.0, N1 | 155, 160, 161 | **751**, **759**, **768** | 15.4, 15.7, 16.0 | 54.3, 53.8, 52.4 | 3.66, 3.64, 3.65 | 30.5, 30.3, 29.7 |  |
| `uuid` | 0.4.0, N1 | 158, 156, 156 | **734**, **747**, **755** | 15.4, 15.6, 15.5 | 55.1, 55.0, 54.5 | 3.65, 3.70, 3.65 | 28.0, 28.0, 27.8 | 0, 0, 0 |
| `uuid` | 0.4.0, D1 | No result | | | | | | |
| Applications | 0.3.0, N1 | 264, 256, 272 | **675**, **644**, **747** | 17.4, 17.7, 17.2 | 63.6, 63.5, 64.2 | 1.91, 1.96, 2.03 | 36.2, 37.2, 36.2 |  |
| Applications | 0.4.0, N1 | 245, 250, 259 | **573**, **602**, **625** | 17.1, 16.8, 17.8 | 64.2, 64.4, 64.2 | 2.07, 2.04, 1.96 | 33.5, 33.1, 33.8 | 0, 0, 0 |
| Applications | 0.4.0, D1 | **31.8**, **32.0**, **31.7** | **163**, **160**, **160** | **8.94**, **9.29**, **9.10** | 2.31, 2.32, 2.32 | 0.004, 0.004, 0.004 | 7.65, 7.61, 7.55 | 88.7, 86.5, 83.7 |

The node has 8 pinned cores of a 32-core AMD EPYC VM, and gets 417 wakes/s for 20 s, from manifests without an owner. With an `idle_timeout` of 10 s, sleeps overlap the storm's second half.
The costs leave out the sleeps after the storm. The generator's p99 lateness was under 0.8 ms. Serial rounds are omitted: [their counter changed](row-prediction.md), so those of the two commits are not comparable.

    export NODES=1 TMPDIR=/dev/shm NODE_CPUS=0-7 STORE_CPUS=16-27 GENERATOR_CPUS=28-31 WAKEDB_MEMORY_LIMIT=26GiB WAKEDB_IDLE_TIMEOUT=10s
    SCHEMA=shop bench/run wake-storm --previous-periods 200 --count 8340 --threads 2
    bench/run cold-storm --count 8340 --threads 2    # Applications
    # For D1, export WAKEDB_CACHE_BYTES=16GiB and add --cached.

- For N1 on 0.4.0, the disk cache of 2 GiB, the default of `wakedb dev`, is on and has none of the databases. One run of the applications had 2 disk hits in 8,340 wakes, and the others had none.
- For D1, the forks share one physical copy on disk, but no memory. The `shop` run with a p99 of 131 had 5 disk cache errors and about 300 misses, whose cause is unknown. The other D1 runs had neither.
- All three D1 runs of `uuid` were stopped by a timeout of 230 s, which included set-up. In the third, the storm had started; for the others that is unknown.
- These short storms do not reproduce the [overload by the applications' queries](earlier-figures.md#applications-sql-on-cold-databases) in a storm of 60 s, even on 0.3.0. They do not show that it is fixed.
- Not measured: the five other schemas, the held-out applications, 20 GB databases, storms of 60 s, and the disk's own latency and rate.

## Further columns of the runs of 67f1ffa0

The latencies and the method are in [the earlier figures](earlier-figures.md#release-040).

| Workload | Release, target | Retries | Generator's p99 lateness, ms | Store's busy cores of 6 | KB written to disk |
|---|---|---|---|---|---|
| `shop` | 0.3.0, N1 | 0, 0, 0 | 1.01, 0.26, 0.26 | 3.40, 3.46, 3.34 |  |
| `shop` | 0.4.0, N1 | 0, 0, 0 | 4.92, 0.22, 0.23 | 3.57, 3.73, 3.73 | 255, 293, 293 |
| `shop` | 0.4.0, D1 | 0, 0, 0 | 1.20, 0.26, 0.28 | 0.39, 0.34, 0.33 | 6.91, 7.02, 6.80 |
| `uuid` | 0.3.0, N1 | 2, 0, 0 | 2.98, 0.34, 0.35 | 4.89, 4.91, 4.84 |  |
| `uuid` | 0.4.0, N1 | 33,438, 0, 0 | 11.1, 0.36, 0.35 | 3.87, 4.88, 5.24 | 84.3, 24.8, 16.5 |
| `uuid` | 0.4.0, D1 | 0, 0, 0 | 2.80, 0.37, 0.43 | 0.39, 0.31, 0.33 | 6.83, 6.80, 6.71 |
| Applications | 0.3.0, N1 | 0, 24, 3 | 2.63, 0.25, 0.34 | 4.15, 4.20, 4.39 |  |
| Applications | 0.4.0, N1 | 19,606, 0, 76 | 8.31, 0.26, 0.24 | 3.54, 5.06, 4.96 | 28.3, 36.7, 53.2 |
| Applications | 0.4.0, D1 | 0, 0, 0 | 2.84, 0.31, 0.33 | 0.48, 0.38, 0.40 | 7.41, 7.57, 10.8 |
| `chat` | 0.3.0, N1 (round 3) | 0 | 0.33 | 4.81 |  |
| `chat` | 0.4.0, N1 | 0, 0, 0 | 1.63, 0.30, 0.29 | 4.19, 4.73, 3.50 | 23.7, 62.5, 140 |
| `chat` | 0.4.0, D1 (round 1) | 0 | 0.25 | 0.29 | 6.97 |
| Held-out applications | 0.4.0, N1 (round 1) | 63,589 | 14.8 | 2.44 | 128 |
| Held-out applications | 0.4.0, D1 (round 1) | 0 | 0.18 | 0.44 | 10.3 |
| `helpdesk` | 0.4.0, N1 (round 1) | 15,456 | 12.1 | 2.44 | 76.2 |

### Reads and commits of 0.3.0

One run each, on the 8-core cluster above with the default `idle_timeout`. There is no matching run of 0.4.0. No request failed.

| Command | Result |
|---|---|
| `reads --databases 500 --keys 64 --seconds 6 --threads 2` (round 2) | 107,703 reads/s, or 22,118 per core, with the generator saturated; p99 of 1.69 at half that load |
| `commits --databases 500 --rate 1667 --keys 16 --threads 2` (round 1) | p50 51.0, p99 94.6, 77.5 PUTs/s |
