# Wake storm baseline

The first end-to-end measurement, before wake packs and runahead. Later work compares itself with it.

**Only the latencies of the 2 GB run with defaults are reliable.** The machine was shared with builds and tests, and its load rose
through the four runs. Serial rounds and the GETs that a query needs do not depend on the load, so they hold for all four.

## Set-up

- Commit `8eedd37`. One shared KVM guest: 32 AMD EPYC virtual cores, 125 GiB, store on ext4.
- One store, three nodes of 8 threads and 1 GiB of cache, and the generator with 4 threads, all on loopback.
- `shop`, 4 KiB pages, 2.04 GB and 20.84 GB. Profile `standard`. 10,000 wakes at 417/s (24 s, not the full minute), mixed 30/30/20/10/10.
- One run each. There was no wrong answer, failure or retry, every wake was cold, and every W5 write was read back.

```
SIZE=2GB bench/run wake-storm --count 10000
SIZE=20GB bench/run wake-storm --count 10000
```

"Plain" is demand paging: `WAKEDB_HEDGE_REQUESTS=false`, on a build of the same commit with `StorageOptions::read_ahead` and
`merge_adjacent_blocks` set to false, because they had no flags yet. Later commits take `WAKEDB_READ_AHEAD=false` and
`WAKEDB_MERGE_ADJACENT_BLOCKS=false`, and need newer optimizations switched off too (`WAKEDB_RUNAHEAD=false`).

| Run | Seed | Load average at the end | Generator lateness p99, ms | GETs reported by wakes / counted by the store | GETs per wake | PUTs per wake | MB read per wake | $ per million wakes |
|---|---|---|---|---|---|---|---|---|
| 2 GB, defaults | 2018359588 | 18 | 0.4 | 242,531 / 546,120 | 54.6 | 1.24 | 1.62 | 28 |
| 20 GB, defaults | 2221603509 | 35 | 4.9 | 435,132 / 975,018 | 97.5 | 1.24 | 2.05 | 45 |
| 2 GB, plain | 4004281508 | 62 | 23.4 | 243,429 / 245,873 | 24.6 | 1.47 | 0.64 | 17 |
| 20 GB, plain | 3623217880 | 78 | 25.6 | 445,403 / 449,275 | 44.9 | 1.78 | 0.85 | 27 |

The per-wake figures include hedges and heartbeats, but not the sleep that follows, except for the early wakes of the slow plain runs.

## Defaults

Hedging, read-ahead and range merging are on. Latencies are p50 / p99 / p99.9 / max in ms.

| Class | 2 GB latency | Rounds / GETs | 20 GB latency | Rounds / GETs | Minimal rounds | Roofline p50 / p99 |
|---|---|---|---|---|---|---|
| W1 | 135 / 204 / 240 / 244 | 6.5 / 6.5 | 273 / 517 / 650 / 713 | 10.6 / 10.6 | 2.5 | 69 / 187 |
| W1_index | 147 / 213 / 240 / 243 | 7.0 / 7.0 | 324 / 543 / 652 / 713 | 12.7 / 12.7 | 3.0 | 84 / 202 |
| W1_primary_key | 124 / 189 / 224 / 244 | 6.0 / 6.0 | 218 / 381 / 413 / 489 | 8.5 / 8.5 | 2.0 | 54 / 155 |
| W2 | 146 / 1,808 / 1,879 / 1,897 | 20.2 / 20.3 | 305 / 4,496 / 4,949 / 5,168 | 36.2 / 36.2 | 1.0 | 25 / 101 |
| W3 | 967 / 1,845 / 1,929 / 1,965 | 44.7 / 46.5 | 2,181 / 4,765 / 5,050 / 5,103 | 80.6 / 82.4 | 3.3 | 90 / 253 |
| W3_join | 1,657 / 1,900 / 1,965 / 1,965 | 78.8 / 78.9 | 3,481 / 5,000 / 5,103 / 5,103 | 142.5 / 142.5 | 5.0 | 144 / 292 |
| W3_list | 967 / 1,149 / 1,229 / 1,229 | 46.2 / 46.2 | 2,189 / 3,154 / 3,319 / 3,319 | 87.4 / 87.4 | 3.0 | 84 / 199 |
| W3_range | 181 / 366 / 424 / 424 | 9.1 / 14.4 | 311 / 589 / 716 / 716 | 12.6 / 17.8 | 2.0 | 54 / 154 |
| W4 | 1,195 / 1,388 / 1,450 / 1,450 | 56.4 / 56.4 | 2,651 / 3,834 / 4,158 / 4,158 | 107.2 / 107.2 | 9.0 | 262 / 457 |
| W5 | 284 / 400 / 438 / 465 | 11.2 / 11.2 | 562 / 868 / 944 / 945 | 19.8 / 19.8 | 3.0 | 101 / 238 |
| all | 174 / 1,787 / 1,871 / 1,965 | 23.9 / 24.3 | 372 / 4,480 / 4,983 / 5,168 | 43.2 / 43.5 | 2.9 | 67 / 354 |

- At 2 GB, W1 (target p99 250 ms) and W5 (450 ms) are met. W2 (130 ms), W3 (450 ms) and W4 (900 ms) are missed.
- W1 at 20 GB is 2.5 times W1 at 2 GB, against a target of 1.3: a miss. The load inflates this run: the manifest GET averaged 27 ms
  against 21 ms. The round count alone grows 1.6 times.
- A list takes 87 rounds at 20 GB and 46 at 2 GB, about two more per row. A deeper B-tree and a GET for each layer's index are the
  likely causes; they were not measured apart.
- With hedging the store counts 2.25 GETs for each one that a query needs.

## Plain demand paging

The measured latencies below are **not a baseline**: the machine was oversubscribed, and a manifest GET that should average 30 ms
took 328 ms (2 GB) and 157 ms (20 GB). They need to be measured again on an idle machine. The estimate is rounds times 29.9 ms,
the mean of the profile's GET latency; it leaves out W5's commit.

| Class | 2 GB rounds | Estimated mean, ms | Overloaded p50 / p99, ms | 20 GB rounds | Estimated mean, ms | Overloaded p50 / p99, ms |
|---|---|---|---|---|---|---|
| W1 | 6.5 | 194 | 2,282 / 5,033 | 10.6 | 316 | 742 / 6,157 |
| W1_index | 7.0 | 209 | 2,449 / 5,134 | 12.7 | 380 | 895 / 6,442 |
| W1_primary_key | 6.0 | 179 | 2,139 / 4,614 | 8.5 | 253 | 593 / 4,782 |
| W2 | 19.8 | 593 | 2,651 / 26,776 | 37.3 | 1,116 | 1,229 / 24,629 |
| W3 | 48.5 | 1,449 | 14,026 / 29,461 | 83.9 | 2,508 | 6,728 / 25,971 |
| W3_join | 79.8 | 2,387 | 21,072 / 30,736 | 143.3 | 4,284 | 13,925 / 26,508 |
| W3_list | 46.6 | 1,395 | 14,361 / 21,475 | 87.4 | 2,613 | 6,124 / 20,871 |
| W3_range | 18.0 | 537 | 6,090 / 10,737 | 21.8 | 652 | 1,556 / 9,093 |
| W4 | 57.7 | 1,724 | 17,650 / 25,904 | 108.5 | 3,244 | 7,567 / 23,958 |
| W5 | 11.2 | 335 | 4,261 / 7,936 | 19.7 | 590 | 1,556 / 8,791 |
| all | 24.3 | 728 | 3,624 / 26,844 | 44.5 | 1,332 | 2,416 / 24,293 |

Read-ahead and range merging together matter only for the range: 18.0 to 9.1 rounds at 2 GB, and 21.8 to 12.6 at 20 GB.

## Awake databases

Smoke runs of 2 to 3 s on a 50 MB `shop`, from builds shortly before that commit, at a load average of 10 to 20.

| Arguments of `bench/run` | Result |
|---|---|
| `reads --threads 8`, one node | 162,000 reads/s, 20,600 per node core; p99 0.94 ms at half that rate |
| `commits` (100 databases, 2,000/s) | p50 65 ms, p99 204 ms, 237 PUTs/s |
| `commits --databases 1 --rate 10000` | Saturates at 2,060 commits/s, or 3,600 with `--point-updates`, on 1.3 to 1.5 node cores |

## What the rig taught

- A store on tmpfs was expected to be faster, and was slower: set-up ran 41 to 51 databases/s against 190 on ext4. Futex calls took 42%
  of the store's CPU time, consistent with every read going to the thread pool. The baseline therefore uses ext4.
- The generator sends about 30,000 checked reads/s per core. Over half of that time is in system calls.
- Generation takes 82 s for 2 GB of `shop` and about 13 minutes for 20 GB. With zstd level 1 on 64 KiB blocks, a 100 MiB sample of each
  2 GB file compresses 2.57 (`shop`), 2.52 (`uuid`), 2.56 (`wide`) and 2.13 times (`documents`).
