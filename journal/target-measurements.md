# Measurements of the targets

Every run of one series on commit `225feb1`, unless a row names another commit.

## Set-up

- One otherwise idle KVM guest with 32 AMD EPYC virtual cores and 125 GiB runs the store (on tmpfs), the nodes and the generator, one benchmark at a time.
- Settings are the defaults, apart from those in each command. Seeds are fresh. The profile is `standard` and the dataset the 2 GB `shop`, unless named.
- Times are in ms, and `a / b` is p50 / p99. No run had a wrong answer or lost an acknowledged write.
- *Load* is the one-minute load average before a run. The runs were consecutive, so it comes from the previous one.
- *Steal* is the CPU time that the host withheld during a run and its set-up, in percent of 32 cores.
- Not listed: small trial runs, one warm-up storm before W6, and one storm that was cancelled in its set-up.

## W6: size and history

One data directory of `wakedb dev --regions us --nodes-per-region 3` held all three sources. The history was written at `901472d`, on 12 reserved cores beside builds:

    wakedb-bench wake-storm --cluster cluster.json --dataset shop-2GB-4096.db --history-seconds 600 --history-output shop-history --count 100

| Seed | Transactions | Latency | Flushed | Compacted | Write amplification | PUTs | GETs | Cost |
|---|---|---|---|---|---|---|---|---|
| 2630255904 | 3,002,292, at the offered 5,000/s | 59 / 207 | 13.3 GB | 8.1 GB | 1.61 | 46,857, 27.2 GB | 80,397, 16.5 GB | $0.27, or $0.09 per million |

To free memory, the cluster then ran for 40 s with `retention_period = 1s` and short collection intervals. Each storm started new processes with the defaults:

    wakedb-bench wake-storm --cluster cluster.json --source SOURCE --count 4000

| Source | Seed | Load | Steal | W1 | Ratio of p99 | W2 | W3 | W4 | W5 | GETs | MB | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 GB | 1859132049 | 11 | 7.9 | 70 / 121 | | 30 / 62 | 110 / 207 | 207 / 287 | 123 / 237 | 29 | 3.3 | 13.1 |
| History | 451957455 | 12 | 7.0 | 83 / 173 | **1.43** | 33 / 84 | 128 / 271 | 227 / 361 | 137 / 253 | 44 | 3.8 | 19.1 |
| 20 GB | 1442364088 | 15 | 3.8 | 76 / 133 | 1.10 | 31 / 61 | 139 / 282 | 267 / 355 | 138 / 248 | 46 | 4.6 | 16.9 |
| 2 GB | 563378104 | 13 | 1.0 | 67 / 117 | | 29 / 57 | 106 / 201 | 198 / 274 | 119 / 219 | 30 | 3.3 | 11.9 |
| History | 3377311150 | 13 | 1.0 | 79 / 158 | **1.35** | 31 / 76 | 124 / 278 | 213 / 324 | 123 / 236 | 45 | 3.9 | 18.2 |
| 20 GB | 1391195814 | 13 | 1.3 | 77 / 155 | **1.32** | 31 / 67 | 138 / 292 | 269 / 373 | 137 / 236 | 47 | 4.6 | 17.0 |
| 2 GB | 3658129118 | 14 | 1.6 | 64 / 118 | | 30 / 57 | 106 / 192 | 198 / 278 | 120 / 215 | 29 | 3.3 | 12.0 |
| History | 873486066 | 13 | 1.2 | 76 / 156 | **1.32** | 31 / 74 | 121 / 251 | 215 / 334 | 126 / 238 | 46 | 4.0 | 17.1 |
| 20 GB | 4283506150 | 17 | 1.1 | 77 / 146 | 1.24 | 31 / 69 | 141 / 305 | 263 / 363 | 140 / 245 | 44 | 4.5 | 15.9 |

**W6 (1.3) is missed in all three runs after the history, and in one of three at 20 GB.** W1 to W5 are met in all nine. W1 takes 2.8 rounds at 2 GB, 3.2 after
the history and 3.6 at 20 GB. A million wakes cost $18 at 2 GB and $24 to $25 otherwise. Each W1 has about 1,200 samples.

## W1 to W5 on the held-out schema

`SCHEMA=chat bench/run wake-storm`: 25,000 wakes at 417/s. Seed 1534215920, load 7, steal 0.1, lateness p99 1.6 ms.

| | W1 | W2 | W3 | W4 | W5 |
|---|---|---|---|---|---|
| Latency | 158 / **8,003** | **65** / **6,040** | 835 / **15,871** | 4,018 / **26,844** | 1,384 / **30,870** |
| Roofline | 84 / 201 | 25 / 101 | 92 / 293 | 412 / 667 | 130 / 281 |
| Rounds | 3.6 | 1.4 | 7.1 | 21.7 | 6.1 |
| GETs without hedges | 4.8 | 2.3 | 49 | 148 | 403 |

**All five targets are missed.** Every wake was answered, after 11,164 retries. A wake took 92 GETs, 5.4 MB and 40 ms of CPU time ($48 per million), and the store
served 35,000 GET/s. W5 is a tenth of the wakes and 60% of their GETs; on `shop` it needs 5. [Speculative foreign key checks](runahead.md#false-scans) cause those GETs. The resource that saturated was not identified.
Each node reached 23 GiB, which left the machine 9 GiB.

The run's exit status was 1, because the cold check counted 123 wakes without a GET. They may be retries whose first attempt had fetched the pages; that was not verified.

The plot's `shop` run is `bench/run wake-storm` at `0a916b1`, seed 2031002728, lateness p99 1.1 ms: W1 67 / 120, W2 30 / 62, W3 106 / 206, W4 203 / 280, W5 121 / 225.

## W7: throttled store

`bench/run wake-storm --profile throttled --count 20000 --rate 334 --mix 30,30,0,0,10 --background-reads 5000 --background-commits 500`

| Seed | Load | Steal | Answered | W1 | W2 | W5 | All | Commits before | Commits during | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 2420247636 | 10 | 2.3 | all, no retry | 65 / 116 | 29 / 57 | 122 / 208 | 51 / 170 | 44 / 90 | 45 / 89 | met |

## Failures

`THREADS=8 bench/run failover --fault-seconds 10`, with:

| Options | Seed | Load | Steal | Databases | Recovery | Client errors | F1 |
|---|---|---|---|---|---|---|---|
| `--fault kill` | 336194189 | 15 | 0.1 | 521 | 2,617 / 2,700 | 1,473 | met |
| `--fault pause` | 2453261473 | 7 | 2.9 | 480 | 3,607 / 3,716 | 629 | met |
| `--databases-per-node 1000 --probe-with-reads --warmup-seconds 30` | 655927922 | 6 | 15.8 | 977 | 3,381 / 3,917 | 1,470 | |

`THREADS=8 WAKEDB_DRAIN_DELAY=1s bench/run failover --fault restart --fault-seconds 45 --interactive-percent 1 --warmup-seconds 5`

| Commit | Seed | Load | Steal | Writes | Client errors | Write latency | Restarts, s |
|---|---|---|---|---|---|---|---|
| `225feb1` | 282752964 | 9 | 9.6 | 229,828 | **142** | 57 / 323 | 3.6 to 6.0 |
| `225feb1` | 3267863238 | 5 | 0.5 | 229,822 | 0 | 52 / 141 | 2.9 to 9.1 |
| `0a916b1`, `--fault-seconds 27` | 282752964, repeated | 2 | 1.6 | 138,108 | 0 | 54 / 163 | 4.4 to 6.1 |

The ten logged errors of the first run were wakes refused with 429 for an overloaded store, while the third node drained. `0a916b1` suspends that refusal during a drain.
One shorter run does not prove the fix, because the old code also passed with little steal.

## R2 and R3: replicas

`NODES=1 REGIONS=world THREADS=3 RTT_MS=150 bench/run replicas --seconds 20`

| Seed | Load | Steal | Lag p99 of 11 replicas | R2 (95) | Reads served by the replica | Write latency |
|---|---|---|---|---|---|---|
| 3533379805 | 7 | 9.4 | 94.4 to 99.9 | **missed** on ten | 100% | 80 / 652 |
| 1280144213 | 26 | 0.1 | 81.3 to 87.0 | met | 100% | 59 / 461 |

## F2 and idle memory

`NODES=1 bench/run noisy-neighbor`, seed 3726373756, load 7, steal 0.6. F2 is met.

| p99 | Alone | Beside the tenant | Ratio |
|---|---|---|---|
| Reads | 1.71 | 2.79 | 1.64 |
| Commits | 88 | 91 | 1.04 |
| Wakes | 121 | 122 | 1.01 |

`SCHEMA=wide NODES=1 WAKEDB_MEMORY_CACHE_BYTES=1GiB WAKEDB_IDLE_TIMEOUT=10m bench/run idle-memory --databases 1000 --idle-seconds 5` gave 767 KiB per database, which meets M1
(seed 3914808830, load 3, steal 1.5). [admission-control.md](admission-control.md) explains the small cache.

## Three times the wake rate

`bench/run wake-storm --rate 1250 --count 12500 --background-reads 5000 --background-commits 500`: 10 s of arrivals. Every wake was answered.
Goodput is the count divided by the time until the last answer.

| `WAKEDB_MEMORY_LIMIT` | Seed | Load | Steal | Goodput, wakes/s | Refusals, all retried | Wake latency | Commit p99 before | During | Peak RSS of a node, MiB |
|---|---|---|---|---|---|---|---|---|---|
| Default, 33 GiB | 1293043545 | 3 | 9.7 | 1,198 | 0 | 112 / 459 | 88 | 128 | 11,220 |
| 2 GiB | 4173662793 | 16 | 10.1 | 718 | 4,298 | 194 / 8,221 | 91 | 1,007 | 1,630 |

## One node's share of the peak, with one read per request

    NODES=1 THREADS=8 WAKEDB_IDLE_TIMEOUT=10s WAKEDB_MEMORY_LIMIT=8GiB bench/run peak --databases 6000 --threads 12 --allow-failures OPTIONS

| | 1 × | 3 × |
|---|---|---|
| Options | `--wakes-per-minute 1042 --reads 62500 --writes 1667 --seconds 30` | `--wakes-per-minute 3125 --reads 187500 --writes 5000 --seconds 50` |
| Seed | 747002956 | 1522533863 |
| Load, steal | 14, 2.7 | 19, 3.6 |
| Wakes served per minute | 1,030 | 1,669 |
| Reads served per second | 62,237 | **6,141** |
| Writes served per second | 1,672 | 2,977 |
| Failed operations, with the ramp | 0 | 12.0 of 13.8 million |
| Wake latency | 71 / 252 | 9,395 / 13,824 |
| Read latency | 0.43 / 4.65 | 10,469 / 16,106 |
| Commit latency | 51 / 101 | 2,584 / 12,751 |
| Cores of the node, of the generator | 5.8, 4.5 | 8.0, 12.0 |
| Largest sampled RSS, MiB | 5,498 | 5,737 |

At 3 × the RSS stayed within the limit (M1). It comes from periodic samples of `/metrics`, not from the kernel's high-water mark. **Read goodput fell to a tenth of that at 1 ×.**
The generator was saturated too, with a lateness p99 of 16 s, and the node failed its health check 31 times, so the run does not isolate the node's limit.

## Reads and commits

One run each, with `SIZE=50MB`.

| Id | Command | Seed | Load | Steal | Measured | Result |
|---|---|---|---|---|---|---|
| R1 | `NODES=1 THREADS=1 bench/run reads --threads 8 --databases 1 --concurrency 64 --seconds 5` | 2774216238 | 11 | 0.0 | 57,667/s per core; p99 2.96 at half load | rate met, **p99 missed** |
| R1 | `NODES=1 THREADS=8 bench/run reads --threads 12 --databases 1 --seconds 5` | 428744814 | 10 | 0.5 | 45,465/s per core; p99 1.25 at half load | **rate missed**, p99 met |
| C1 | `THREADS=4 bench/run commits --databases 1500 --rate 5000 --seconds 15` | 217518987 | 10 | 4.4 | 48.8 / 92.3 | met |
| C1 | The same with `--profile express` | 1048381806 | 9 | 0.0 | 10.1 / 16.9 | met |
| C2 | `NODES=1 THREADS=8 bench/run commits --databases 1 --rate 10000 --seconds 30` | 2804987962 | 8 | 0.0 | 9,965/s without a backlog, 57 / 133, tail 7.1 MiB | met |

C2's warm-up of 5 s had a backlog: 927 / 1,132.

## The final code

`dc5270f` on the same otherwise idle guest, with default settings. Each scenario exited with status 0. Its host took 1 to 2.5 cores during the wake storms, and mostly under 0.5 afterwards.

### W6

One cluster held the three sources, and they alternated in storms of 4,000 wakes. The history has 3,001,643 transactions. A storm at 20 GB directly after the import, with a W1 p99 of 130, warmed the processes.

| Source | Seeds | W1 p99 | Ratio | All, p99 | Rounds | GETs | MB | CPU ms |
|---|---|---|---|---|---|---|---|---|
| 2 GB | 2174962684, 2442373218, 3690694033 | 110, 116, 116 | | 238, 239, 231 | 3.5 | 27 | 1.9 | 8.7 |
| 20 GB | 2350929398, 2925723287, 2511628020 | 131, 128, 132 | 1.18, 1.10, 1.14 | 303, 303, 294 | 4.6 | 44 | 3.2 | 12.3 |
| 2 GB after the history | 3336374280, 331641772, 1916292890 | 118, 127, 124 | 1.07, 1.09, 1.07 | 242, 243, 235 | 3.5 | 27 | 2.6 | 10.3 |

The plot in `docs/performance.md` is a storm of 25,000 with seed 4109984857, whose W1 to W5 had a p99 of 114, 57, 191, 263 and 222.

### R1 on 8 threads

[Runs on a contended host](idle-machine-measurements.md#reads-commits-and-failover) had suggested a regression of 13 to 19%. Three alternating runs of three commits, with one generator binary, show none.
Cells are thousands of reads/s per node core.

| Commit | 1 database | Its p99 at half load | 500 databases | Its p99 at half load |
|---|---|---|---|---|
| `7516270` | 53.4, 50.9, 53.2 | 0.96, 0.47, 0.52 | 39.2, 38.4, 38.7 | 0.79, 0.78, 0.68 |
| `0062943` | 57.5, 51.3, 54.5 | 0.45, 1.81, 0.48 | 47.8, 44.8, 47.2 | 0.76, 0.82, 1.08 |
| `dc5270f`, which adds [connection migration](worker-balance.md) | 63.2, 54.1, 52.3 | 0.35, 0.41, 1.53 | 48.9, 49.7, 49.6 | 0.91, 0.58, 0.56 |

On one thread (seeds 1297846060, 268189961, 4046100273) it was 57.6, **39.6** and **41.3**, with a p99 of **42**, **59** and 1.0 at half load. The maximum of the two slow runs was 54 and 73, which fits one stall
in the 5 s phase. A lease lapse was the guess, but later runs on a loaded machine counted none. The cause is unknown. Six more alternating pairs show that the older commit stalls too:

| Commit | Thousands of reads/s | p99 at half load |
|---|---|---|
| `7516270` | 36.6, 43.6, 41.7, 35.1, 39.8, 43.7 | 1.6, 31, 0.7, 1.3, 0.6, 56 |
| `dc5270f` | 30.1, 37.4, 46.8, 50.7, 51.7, 43.9 | 0.6, 0.9, 0.8, 1.5, 20, 1.7 |

### Other scenarios

| Scenario | Seed | Result |
|---|---|---|
| R2 and R3, twice | 1224957929, 3858594631 | The slowest replica's p99 was RTT / 2 + 6.5 and 7.6 ms. Replicas served 100%. |
| F2 | 4094834134 | Ratios of 1.30 for reads, 1.09 for commits and 0.99 for wakes |
| M1 on `wide` | 1978163708 | 963 KiB, up from 767. The cause was not investigated. |
| Rolling restart | 1391823968 | No client error |
| A dead node's 1,000 databases | 2422661884 | 2,718 / 3,246 |
| One node's share of the peak, one read per request | 413411467 | 4.3 cores; wakes 63 / 243, reads 0.2 / 1.4, commits 48 / 98; no failure |
| Three times that | 2233359912 | 91% of the wakes and 88% of the writes, but **only 17,400 of 187,500 reads/s**. RSS 5.6 of 8 GiB. |

In the last run the generator used 11.2 of its 12 threads, so it was saturated too. The node spent its 7.7 cores on wakes and writes, and served fewer reads than at a third of the load.
