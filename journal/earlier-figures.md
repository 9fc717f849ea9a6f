# The figures that the performance page had before the final runs of 0.4.0

They are of releases 0.2.0 and 0.3.0 and of development builds of 0.4.0. [The manual](../docs/performance.md) has the current ones.

## Method

[`wakedb-bench`](../docs/benchmarks.md) times open-loop requests from their scheduled send time, retries included, and checks every answer. No run had a wrong answer.
**Nothing was measured on AWS.** The store is the [`s3` model](../docs/local-cluster.md#the-s3-profile): HTTPS, GETs of 27 / 113 ms (p50 / p99) at 50 MB/s, PUTs of 40 / 150 ms,
and 100 requests per connection. Its 10 ms per new connection and its correlation of 0.5 between a request and its hedge are guesses.

Times are in ms, and **misses are bold**. Unless stated otherwise, databases have 2 GB, and a figure is the median of three runs of commit `1615a32`, shortly before release 0.2.0.
Only the sections on [0.4.0](#release-040), [0.3.0](#release-030) and [the whole peak](#the-first-run-of-the-whole-peak) are of later commits. The journal has [every run and the full commands](sustained-measurements.md), and [the comparison with earlier releases](release-comparison.md).

One node, the store and the generator have separate cores of an AMD EPYC VM, and communicate over loopback:

    export NODES=1 TMPDIR=/dev/shm
    # "8 cores", of 32. The memory limit is the default of a machine with 32 GiB.
    NODE_CPUS=0-7 STORE_CPUS=16-27 GENERATOR_CPUS=28-29 WAKEDB_MEMORY_LIMIT=26GiB bench/run COMMAND --threads 2
    # "4 cores", of 8. These VMs differ up to twofold in speed, so compare only within a row.
    NODE_CPUS=0-3 STORE_CPUS=4-6 GENERATOR_CPUS=7 bench/run COMMAND --threads 1

## Release 0.4.0

N1 is a wake with nothing cached: p99 ≤ 500, and ≤ 280 for `shop`. D1 is a wake from the node's [disk cache](../docs/disk-cache.md), with nothing in memory: p50 ≤ 30, p99 ≤ 120 and CPU ≤ 8 ms.
**N1 is met only by `shop`, in two runs of three. D1 is met by `shop` in all three runs, by `uuid` in two, by the applications in one, and by `chat` in its only run. The held-out applications miss both. X1 and X4 are missed.**

Each cell has all runs, in rounds that alternate between `f749712` (0.3.0, which has no disk cache) and `67f1ffa0` (shortly before 0.4.0). Costs are per wake. No wake in this table failed, and no answer was wrong.
**In round 1, the VM's host was contended.** Its cores waited 729 s for the host during 0.3.0's N1 and the D1 runs of `shop`, `uuid` and the applications, and 1,121 s during the other runs. Those sums were 3 and 43 s in round 2, and 6 s each in round 3.

| Workload | Release, target | p50 | p99 | CPU ms | GETs | MB from the store | $ per million | Disk reads |
|---|---|---|---|---|---|---|---|---|
| `shop` | 0.3.0, N1 | 83.4, 82.6, 82.6 | **343**, **341**, **337** | 7.90, 8.02, 7.67 | 29.5, 29.0, 29.1 | 2.26, 2.26, 2.27 | 20.5, 20.5, 20.5 |  |
| `shop` | 0.4.0, N1 | 98.3, 80.7, 80.7 | **612**, 276, 272 | 8.83, 8.62, 8.62 | 34.9, 41.2, 40.8 | 2.12, 2.37, 2.37 | 20.4, 22.9, 22.8 | 0, 0, 0 |
| `shop` | 0.4.0, D1 | 24.9, 24.2, 24.0 | 100, 94.1, 96.5 | 4.38, 3.96, 3.77 | 2.45, 2.47, 2.46 | 0.009, 0.009, 0.009 | 7.47, 7.53, 7.50 | 29.0, 29.8, 28.5 |
| `uuid` | 0.3.0, N1 | 259, 165, 170 | **1,334**, **816**, **843** | 16.1, 14.6, 15.0 | 44.3, 53.2, 53.8 | 3.38, 3.69, 3.64 | 26.5, 30.1, 30.3 |  |
| `uuid` | 0.4.0, N1 | 5,855, 185, 189 | **11,073**, **851**, **837** | 19.2, 15.2, 15.6 | 50.2, 52.9, 66.4 | 3.69, 3.58, 3.95 | 26.8, 27.6, 33.0 | 0.002, 0, 0 |
| `uuid` | 0.4.0, D1 | **36.6**, 26.6, 27.5 | **303**, 104, 107 | **9.11**, 6.92, 7.41 | 2.29, 2.42, 2.40 | 0.005, 0.005, 0.005 | 7.34, 7.46, 7.40 | 74.4, 74.5, 74.5 |
| Applications | 0.3.0, N1 | 325, 285, 297 | **1,116**, **1,283**, **1,208** | 17.6, 16.6, 17.2 | 59.5, 63.2, 61.5 | 1.84, 1.94, 1.89 | 34.6, 36.1, 35.1 |  |
| Applications | 0.4.0, N1 | 3,725, 246, 286 | **7,483**, **686**, **1,715** | 18.6, 17.4, 17.7 | 59.2, 80.4, 79.4 | 1.88, 2.43, 2.29 | 32.3, 41.2, 40.8 | 0, 0, 0.006 |
| Applications | 0.4.0, D1 | **51.9**, 28.4, 28.6 | **349**, 117, **125** | **9.93**, 7.87, **8.44** | 2.41, 2.56, 2.51 | 0.004, 0.004, 0.005 | 9.20, 9.28, 9.51 | 65.0, 66.5, 68.4 |
| `chat` | 0.3.0, N1 (round 3) | 125 | **738** | 12.4 | 45.1 | 3.52 | 26.9 |  |
| `chat` | 0.4.0, N1 | 146, 120, 121 | **673**, **562**, **589** | 12.9, 12.4, 10.4 | 41.3, 58.6, 34.9 | 2.69, 3.97, 2.49 | 23.4, 29.9, 20.4 | 0, 0, 0 |
| `chat` | 0.4.0, D1 (round 1) | 23.7 | 98.8 | 4.48 | 2.40 | 0.005 | 7.35 | 45.6 |
| Held-out applications | 0.4.0, N1 (round 1) | 11,107 | **17,918** | 18.9 | 38.6 | 2.11 | 27.6 | 0 |
| Held-out applications | 0.4.0, D1 (round 1) | **32.2** | **131** | 5.43 | 2.73 | 0.006 | 10.7 | 36.4 |
| `helpdesk` | 0.4.0, N1 (round 1) | 933 | **10,066** | 13.2 | 24.9 | 2.12 | 16.7 | 0 |

The node has 8 pinned cores of a 32-core AMD EPYC VM (family 25) with 128 GiB, and gets 417 wakes/s for 20 s on forks of 2 GB files, from manifests without an owner. With an `idle_timeout` of 10 s, sleeps overlap the storm's second half.
The costs leave out the sleeps after the storm. The store and the generator are those of `67f1ffa0` for both releases. A serial, sequential read of 4 KiB with `O_DIRECT` takes 62 µs on the VM's disk.

    export NODES=1 TMPDIR=/dev/shm WAKEDB_MEMORY_LIMIT=26GiB WAKEDB_IDLE_TIMEOUT=10s WAKEDB_PREALLOCATE_MEMORY=on
    export NODE_BINARY=CHECKOUT/build/release/wakedb
    export NODE_CPUS=0-7 STORE_CPUS=8-13 GENERATOR_CPUS=14-15    # The second cluster has 16-23, 24-29 and 30-31.
    SCHEMA=shop bench/run wake-storm --previous-periods 200 --count 8340 --threads 2
    bench/run cold-storm --count 8340 --threads 2    # Applications; also with --held-out
    # For D1, export WAKEDB_CACHE_BYTES=16GiB and add --cached.

- Two clusters ran at once, on separate cores and one disk. N1 on 0.3.0 ran beside D1, and N1 on 0.4.0 beside another N1 on 0.4.0, so the two releases did not have the same neighbor. No D1 ran beside another node with a disk cache.
- The store used [up to](release-comparison.md#further-columns-of-the-runs-of-67f1ffa0) 5.2 of its 6 cores in N1, so these runs do not show that it was not a limit for `uuid`, `chat` and the applications.
- In round 1, four N1 runs of 0.4.0 were overloaded, with 15,000 to 64,000 retries. No run of 0.3.0 was, but the host was contended at different times, so this is no comparison. N1 of `helpdesk` and of the held-out applications has no other run.
- In rounds 2 and 3, N1 on 0.4.0 made about 40% more GETs than on 0.3.0 for `shop`, and 28% more for the applications. It cost 12% and 15% more.
- For N1 on 0.4.0, the disk cache of 2 GiB, the default of `wakedb dev`, is on. Two runs had about 17 and 50 disk hits in 8,340 wakes, and the others had at most 4.
- For D1, the forks share one physical copy on disk, but no memory. No run had a disk cache error.
- Not measured: `metering`, `documents`, `wide`, D1 of `helpdesk`, D2 at 833 wakes/s, 20 GB databases, the first version `8eedd37`, storms of 60 s, and the disk's rate of random reads.
- [Single runs on a loaded machine](disk-passes.md) met D1 on `metering`, and missed it on `helpdesk`, `documents` and `wide`.

### Warm reads and commits

Three alternating runs, each on 4 node cores with 500 forks of `shop` at 200 MB. The releases do not differ beyond their ranges.

| Measure | `f749712` | `1715f93d` | Command |
|---|---|---|---|
| R1: warm point reads/s per core (≥ 60,000) | **28,947**, **31,228**, **32,213** | **31,649**, **29,418**, **30,980** | `reads --databases 500 --keys 64 --seconds 6 --threads 8` |
| Their p99 at half that load (≤ 2) | 1.18, 1.27, **2.50** | **2.04**, 1.04, 1.50 | the same |
| C1: commit p50 (≤ 55) | 46.8, 47.6, 48.5 | 47.7, 46.7, 47.3 | `commits --databases 500 --rate 1667 --keys 16 --threads 2` |
| Their p99 (≤ 130) | 92.5, 93.8, 89.9 | 92.3, 92.8, 91.8 | the same |

### One region's peak

One run each of `67f1ffa0`, alone on the VM, with 16 cores for the node and the [commands of X1 and X4](../docs/benchmarks-peak.md), plus `WAKEDB_PREALLOCATE_MEMORY=on`. Neither had a wrong answer or a lost write.

| Measure | X1: one region, all on disk | X4: half a region, no disk cache |
|---|---|---|
| Busy cores of the node (target ≤ 10; ≤ 9) | **15.1** | **15.4** |
| Failed requests, with the ramp (target 0) | **2,184,899 of 10,298,837 (21%)** | 0 of 5,113,992 |
| Answered reads/s | **90,617** of 125,000 | 61,927 of 62,500 |
| Wake p50 / p99 (p99 ≤ 150; ≤ 500) | 45.1 / **7,315** | 141 / **1,208** |
| Read p50 / p99 (X1: p99 ≤ 10) | 9,664 / **11,140** | 3.87 / 327 |
| Cold read p50 / p99 | 9,664 / 11,140 | 59.8 / 419 |
| Commit p50 / p99 (X1: p99 ≤ 130) | 70.3 / **1,325** | 83.9 / 233 |
| GETs/s (X1: ≤ 1,000) | 82.6 | 31,504 |
| Disk reads/s | 64,809 | 0 |
| $ per hour | 3.24 | 47.9 |
| Busy cores of the store; of the generator | 0.17 of 4; 6.02 of 12 | 4.74 of 8; 4.84 of 8 |
| p99 lateness of the reads | 10,737 | 168 |

The node's cores were saturated in both. Lateness includes the wait for a database's full connection pool. X1 ran in round 2, in the part with 43 s of waiting for the host. Whether the disk was a limit too is unknown.

## Release 0.3.0

Each cell has all three runs of commit `0cd8dcd` on `shop` with 8 cores and `GENERATOR_CPUS=28-31`. No request failed.

| Measure | Measured | Command |
|---|---|---|
| Wake p50 at 417/s for 20 s | 82.6, 83.4, 81.0 | `wake-storm --previous-periods 200 --count 8340` |
| Their p99 | 334, 334, 333 | the same |
| Warm point reads/s per core | **25,834**, **26,918**, **24,342** | `reads --databases 500 --keys 64 --threads 4 --seconds 6` |
| p99 at half that load | **5.05**, 1.42, 1.03 | the same |
| Commit p50 on cached pages | 46.5, 47.6, 47.3 | `commits --databases 500 --rate 1667 --keys 16` |
| Their p99 | 95.4, 92.3, 92.3 | the same |

The warm reads saturated the generator, so those rates are lower bounds. In the run with 5.05 ms, the generator itself was 3 ms late at p99. The commits made 79 PUTs/s.

## Wake storm

`SCHEMA=NAME`, `wake-storm --previous-periods 1000` on 8 cores: 417 wakes/s with nothing cached, for 60 s. From 30 s on, databases also go back to sleep.
Cells are p99. Each class's target is 1.15 times its roofline, in parentheses: the least dependent requests, without hedging.

| Schema | All (range) | W1: lookup | W2: previous rows | W3: list, join, range | W4: page load | W5: write |
|---|---|---|---|---|---|---|
| `shop` | 336 (333–339) | 157 (210) | 91 (115) | 283 (284) | 392 (511) | 236 (255) |
| `helpdesk` | 384 (383–387) | 170 (210) | 104 (115) | 282 (252) | 461 (511) | 266 (255) |
| `metering` | 419 (418–419) | 168 (210) | 91 (115) | 254 (245) | 491 (556) | 257 (302) |
| `documents` | 396 (389–406) | 187 (260) | 110 (115) | 275 (262) | 512 (604) | 268 (255) |
| `wide` | 403 (395–406) | 218 (210) | 115 (115) | **347** (284) | 521 (468) | 285 (255) |
| `chat` | 617 (614–627) | 202 (227) | 117 (115) | **380** (325) | 719 (751) | 286 (302) |
| `uuid` | 765 (742–784) | **287** (210) | **200** (115) | **677** (365) | **902** (604) | **377** (302) |

No wake was refused. The store used at most 5.9 of its 12 cores, and the generator's p99 lateness was at most 0.5 ms.

The node [preallocates](../docs/tuning.md) a quarter of its memory limit, as it does by default outside `wakedb dev`. That saves page faults
[only until this heap is used up](get-path.md), so expect more CPU time per wake in a longer storm.

A `shop` wake should cost at most 4 ms, 1.2 MB and $20 per million (P2), and a `uuid` wake twice that. The costs include the sleeps during the storm.

| Schema | p50 | Serial rounds | GETs | CPU ms | MB | $ per million | With every sleep |
|---|---|---|---|---|---|---|---|
| `shop` | 82 | 3.7 | 29.2 | **7.6** | **2.26** | **20.4** | **24.3** |
| `helpdesk` | 96 | 4.1 | 35.0 | 10.5 | 3.32 | 22.7 | 26.5 |
| `metering` | 101 | 4.6 | 36.2 | 8.5 | 2.57 | 23.2 | 27.1 |
| `documents` | 93 | 4.2 | 32.4 | 10.2 | 3.18 | 21.7 | 25.4 |
| `wide` | 111 | 4.5 | 35.1 | 11.4 | 3.97 | 22.8 | 26.5 |
| `chat` | 106 | 5.2 | 53.4 | 12.7 | 3.96 | 30.1 | 33.8 |
| `uuid` | 159 | 6.1 | 54.7 | **15.3** | **3.66** | 30.5 | 34.2 |

On 4 cores at the same rate per core (`--rate 208 --count 12500`), cells are the p99 of all classes. A p99 of seconds means overload,
and near saturation a VM's speed decides the result. The last two columns are `shop` with that `--profile`: correlation 1, and GETs of 54 / 105 ms.

|  | `shop` | `helpdesk` | `metering` | `documents` | `wide` | `chat` | `uuid` | `s3-correlated` | `s3-slow` |
|---|---|---|---|---|---|---|---|---|---|
| Roofline | 392 | 392 | 430 | 469 | 355 | 581 | 469 | 392 | 579 |
| Measured | 360 | 426 | 433 | 420 | **420** | **736** | **9,865** | **490** | 541 |

## Applications' SQL on cold databases

[Four applications](../docs/benchmarks-cold-sql.md) were used for tuning, and two were held out. At their ideal times, 92.3% and 96.7% of their first queries would meet Q1.
The node has 4 cores.

| Id | Measure | Target | Measured | Command |
|---|---|---|---|---|
| Q1 | % of 52 first queries within 450 ms | ≥ 97 | **88.5** | `cold-sql --timeout-seconds 15` |
| Q1 | % of 30 held-out ones | ≥ 97 | **96.7** | add `--held-out` |
| Q2 | % of 65 queries and migrations within twice their ideal time | 100 | **90.8** | as Q1 |
| Q2 | % of 38 held-out ones | 100 | **97.4** | as Q1 |
| Q2 | Bytes fetched to scan a table of 207 MB compressed, relative to that | ≤ 1.3 | 1.30 | as Q1 |
| Q2 | The same for 5 MB, with the wake's bytes | ≤ 1.3 | **1.74** | as Q1 |
| Q3 | Concurrent FTS5 updates, relative to local SQLite | ≥ 0.5 | **0.46** | `cold-writes` |
| Q3 | 100 KB values, MB/s | ≥ 100 | **85.6** | the same |

`cold-storm` wakes databases for 60 s with about 36 first queries that need at most 1 MB. A spike (`--spike-factor 4`) is 3 s at four times the rate.
`cold-deploy` runs the 4 migrations of that size.

| Load | Cores | p50 | p99 | % within 450 ms |
|---|---|---|---|---|
| 100 wakes/s | 4 | 212 | 506 | 97.8 |
| 50 wakes/s with a spike | 4 | 198 | 452 | 99.0 |
| 417 wakes/s, one run | 8 | 394 | 4,329 | 53.9 |
| 417 wakes/s with a spike, two runs | 8 | 6,291–18,321 | 16,777–60,003 | 27.5–28.5 |
| 20,000 migrations in a minute | 4 | 130 | 249 | 100 |

Between runs, Q1 ranges over 86.5–90.4% and 90.0–100%, the large scan over 1.27–1.31, and FTS5 updates over 0.44–0.58.
**At 417/s these queries overload 8 cores** once databases also go to sleep, and a spike's backlog lasts until the storm ends. In one run with the spike, on a contended host, 2,111 of 28,750 wakes timed out.

## Other targets

The node has 4 cores unless stated.

| Id | Measure | Target | Measured | Command |
|---|---|---|---|---|
| W6 | W1's p99 at 20 GB, relative to 2 GB, at 100/s | ≤ 1.2 | 1.09 | `SIZE=20GB`, `wake-storm` |
| W6 | The same after 10 minutes of 5,000 random writes/s | ≤ 1.2 | 1.05 | `wake-storm --history-seconds 600` |
| W7 | p99 of 20,000 wakes in a minute on one partition | ≤ 400 | 189 | see the journal |
| W7 | Other commits' p99, relative to before | ≤ 1.5 | 0.97 | the same |
| W8 | p99 above W1's, from a region 150 ms away | ≤ 180 | **193** | `regions` |
| W8 | p99 after a move, relative to W1's | ≤ 1.2 | 1.04 | the same |
| P1 | CPU µs per page miss | ≤ 100 | **188** | `misses --rate 5000` |
| P1 | GETs per miss | ≤ 1.5 | 1.09 | the same |
| X1 | CPU µs per read at a tenth of a region's peak with 10% misses, writes and wakes included, 5 cores | ≤ 48 | **245** | `peak --scale 0.00833` |
| X1 | Cores for the region's 125,000 reads/s, **extrapolated** from that | ≤ 6 | **30.6** | the same |
| X1 | Wake p99 at that tenth, of about 200 wakes | ≤ 450 | **537** | the same |
| X1 | Commit p50 / p99 there, with their page misses | ≤ 55 / 130 | **75.5** / **220** | the same |
| X2 | Goodput at 3 times the capacity of 2 cores, % of it | ≥ 85 | 97.2 | `overload` |
| X2 | p99 of admitted commits, wakes, relative to normal | ≤ 2 | 1.14, 1.32 | the same |
| X2 | p99 of reads, commits, wakes from 5 s afterwards, relative to normal | about 1 | 1.00, 0.87, **1.32** | the same |
| C1 | Commit p50 on cached pages, 1,667/s | ≤ 55 | 47.8 | `commits --databases 500 --rate 1667 --keys 16` |
| C1 | Their p99 | ≤ 130 | 87.3 | the same |
| C1 | Their p99 on `express` | ≤ 20 | 16.7 | add `--profile express` |
| C2 | Commits/s of one database, of 10,500 offered | ≥ 10,000 | 10,461 | `commits --databases 1 --rate 10500` |
| C2 | Its log tail, MiB | ≤ 16 | 7.1 | the same |
| R1 | Warm point reads/s per core of 8 | ≥ 60,000 | **30,668** | `reads --databases 500 --keys 64` |
| R1 | p99 at half that load | ≤ 2 | 1.30 | the same |
| R2 | p99 lag of one replica above RTT / 2, at 5,000 writes/s | ≤ 10 | 4.95 | `replicas` |
| R3 | % of bounded reads that it serves | ≥ 99 | 100 | the same |
| F2 | Others' p99 of reads, commits, wakes, relative to normal, beside scans and bulk writes | ≤ 2 | 1.24, 1.17, 0.96 | `noisy-neighbor` |
| F2 | Beside 600 recursive queries | ≤ 2 | 1.19, 1.01, 1.11 | add `--noise cte --connections 600` |
| F2 | Beside cold scans of 60 databases under 2 GiB | ≤ 2 | **5.5**, 1.28, 1.42 | see the journal |
| F2 | Beside 64 memory-heavy tenants under 1 GiB | ≤ 2 | **14.0**, 1.97, 1.19 | see the journal |
| F2 | Others' refused requests in the worst of all those runs | 0 | 0 | |
| M1 | Peak RSS under that limit of 1 GiB, MiB, worst run | ≤ 1,024 | 848 | |
| M1 | KiB per awake idle database with 100 tables | ≤ 1,024 | 234 | `idle-memory` |
| | Warm statement time relative to local SQLite, geometric mean of 55 cases, profile `local` | | 1.19 | `warm-sql` |
| | Cases above 2 × | 0 | **3** | the same |

X2's capacity is 31,874 reads/s, and its wake ratios rest on few samples. W6's figures at 20 GB come from one import.

## The peak on 0.2.0

Without a disk cache, 15% of one region's load ran on six nodes of 4 cores for 10 minutes, three times, with a kill and a pause. The wake p99 was 604 to 763, and at most 33 of 12 million operations failed.
Writes resumed within 2.13 s of the kill and 3.73 s of the pause. A partition of one region of three failed only reads from other regions. [The journal](peak-failures.md#final-runs-of-020) has those runs.

## The first run of the whole peak

**X3 is missed: at the whole peak's rates, four regions of twelve collapsed, and 33% of the operations failed.** The largest share that held is two regions. No answer was wrong in either run.
Both are single runs of [`bench/peak-host`](../docs/benchmarks-peak.md#separate-machines) on separate AMD EPYC VMs of 8 cores, with default settings and `idle_timeout = 10s`. The 2 GB forks start on disk and share one copy there.
Traffic passes through a single-threaded tunnel on each VM, which saturated on the collapsed regions' stores. [The journal](whole-peak-on-disks.md) has where the time goes, and every run.

| Id | Measure | Target | Whole peak | Its eight other regions | Two regions |
|---|---|---|---|---|---|
| | Commit; nodes | | `6f7c8565`; 131 | 87 | Shortly before that; 24 |
| | Seconds; faults | 600 | 600; a lost disk, a pause, a store path | All but the pause | 90; a lost disk, a store path |
| | Reads/s served | 1.5 million | **1,000,588** | 953,745 | 252,450 |
| X3 | Wake p50 / p99 | p99 ≤ 200 | 180 / **12,616** | 88 / **3,557** | 63 / **1,577** |
| X3 | % of operations that failed | < 0.01 | **32.8** | **3.98** | **0.064** |
| X3 | Busy cores of wakedb | ≤ 192; 16 per region | **352** | **291** | **67** |
| C1 | Commit p50 / p99 | 55 / 130 | **168 / 21,206** | **101 / 4,765** | **79 / 864** |
| | Reads of the working set, p50 / p99 | | 38 / 12,482 | 14 / 10,066 | 14 / 4,765 |
| F1 | Seconds until a failed node's databases write, p50 / max | p99 ≤ 2 to 4 | **63 / 90** | **5.8 / 68** | **3.5 / 8.1** |
| C3 | PUTs/s | ≤ 4,000 | **7,496** | | 1,948 |

The whole peak had only the 263,000 databases that wake in it. Its history checker could not start, and only 6.3 of its 17.8 million acknowledged writes were read back, all of them present.
In the two regions all were read back, and one node had an empty disk from the start. In a run before that one, the [history checker](../docs/history-checker.md) found no violation through all three faults.
