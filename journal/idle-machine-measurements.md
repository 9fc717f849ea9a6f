# Measurements on an idle machine

Most tuning ran on a saturated machine, so each target was measured once more on an idle one, at commit `64861e7`.
`docs/performance.md` has the figures and commands. Phases lasted 5 s (R1), 15 s (C1), 30 s (C2) and 20 s (R2), and F1's
outages 10 s. There was time for one run each.

| Target | Earlier | Idle | Conclusion |
|---|---|---|---|
| F1, pause | 4.8 to 23 s | 4.05 s | The misses were CPU starvation. Virtual time predicted 3.6 s. |
| F2, reads | 2.65 × | 0.91 × | The low-priority threads had idle cores here, so this is the best case. |
| Rolling restart with 1% interactive transactions | Failed with 429s | No error | Likewise. |
| C2 | 5,947 to 9,582/s | 9,961/s, p50 801 ms | The tail reached its cap, so flushes stalled the writer. The write queue's thread was the limit before. |
| C1, `express` | p99 36 ms | p99 135 ms | Not explained. Virtual time gives 17 ms, so the log's batching is not the cause. |

## R2 has two groups of replicas

Seven replicas had a p99 of RTT / 2 + 15 to 17 ms, and four of + 34 to 35 ms, with medians 5 ms higher too. The owner had three
workers, and channels are spread over them, so about four of eleven share a worker with the hot database's writes. That is an
inference. Serving channels away from a busy worker is the next thing to try.

## The small database's tail

A 10 MB database missed W1 to W3 although 2 GB met them. It has one base layer, which all its forks share, so nearly all of the 6,500 GETs/s
go to one key, and a partition allows 5,500. At 200 wakes/s the p99 of W1 to W3 fell from 373, 301 and 476 ms to 106, 59 and 170 ms.
At 417/s the store answered 8, 49 and 122 requests with 503 in three successive 2 s intervals. The scheduler's limit is per bucket, so one
hot partition slows every request. A real fleet of small forks of one template would meet this too; a limit per partition, with hedging
turned off on the hot one, was not tried.

## Alternating runs on a dedicated machine

Each of two comparisons had a fresh, dedicated machine: a guest with 32 AMD EPYC virtual cores and 125 GiB, whose host has other tenants.
The two commits alternated, older first, three runs each, with no warm-up run and with default settings. Every run is listed. The store's
files were on tmpfs. Both commits used the newer one's `wakedb-bench`, and each its own `wakedb store`. Times are in ms, and misses are bold.
No operation failed or had a wrong answer.

### Reads and commits

*Before* is `be5a7ac` and *after* is `e888aca`. The log writer changed again afterwards (`7fa0aa6`, `dae6c3f`), which these runs do not cover.

    export SIZE=50MB TMPDIR=/dev/shm
    NODES=1 THREADS=1 bench/run reads --threads 4 --databases 1 --seconds 5
    NODES=1 THREADS=8 bench/run reads --threads 12 --databases 1 --seconds 5    # and --databases 500
    NODES=1 bench/run roofline --seconds 3
    THREADS=4 bench/run commits --databases 1500 --rate 5000 --seconds 15       # and --profile express
    NODES=1 THREADS=8 bench/run commits --databases 1 --rate 10000 --seconds 30

| Node threads, databases | Run | Seed | Reads/s | Per node core | p99 at half load | Lateness p99 |
|---|---|---|---|---|---|---|
| 1, 1 | Before 1 | 2940065947 | 45,996 | **46,587** | **20.91** | 0.36 |
| 1, 1 | Before 2 | 3348029807 | 37,204 | **37,767** | 1.12 | 0.30 |
| 1, 1 | Before 3 | 2292564436 | 45,013 | **45,305** | 1.47 | 0.26 |
| 1, 1 | After 1 | 75628961 | 49,559 | 50,064 | 1.37 | 0.18 |
| 1, 1 | After 2 | 4024805961 | 53,053 | 53,614 | 1.51 | 0.13 |
| 1, 1 | After 3 | 2597236344 | 47,845 | **48,288** | 0.91 | 0.14 |
| 8, 1 | Before 1 | 2755751349 | 251,831 | **32,089** | 0.99 | 0.26 |
| 8, 1 | Before 2 | 3909964376 | 251,430 | **31,953** | 1.11 | 0.21 |
| 8, 1 | Before 3 | 3550526359 | 260,759 | **33,087** | 0.84 | 0.18 |
| 8, 1 | After 1 | 1642080030 | 314,011 | **39,826** | 1.13 | 0.30 |
| 8, 1 | After 2 | 2890078070 | 316,583 | **40,154** | 0.74 | 0.23 |
| 8, 1 | After 3 | 1672521125 | 297,726 | **37,866** | 1.71 | 0.78 |
| 8, 500 | Before 1 | 3838711968 | 199,350 | **25,111** | 1.42 | 0.15 |
| 8, 500 | Before 2 | 699182335 | 177,892 | **22,424** | 1.29 | 0.18 |
| 8, 500 | Before 3 | 3971488724 | 207,186 | **26,045** | 1.32 | 0.14 |
| 8, 500 | After 1 | 342036175 | 239,589 | **30,318** | 1.03 | 0.33 |
| 8, 500 | After 2 | 1344543674 | 257,158 | **32,429** | 0.79 | 0.17 |
| 8, 500 | After 3 | 2360970352 | 260,843 | **33,009** | 0.99 | 0.15 |

"Per node core" divides by the CPU time used. The roofline, in run order, was 117,129, 106,074, 117,806, 97,901, 111,067 and 115,800 per core.
That is one binary, so the machine itself varies by 20%. One thread is at R1's rate, within that variation. **Eight threads miss it,** although
their medians rose by 24% with one database and 29% with 500.

| Target | Run | Seed | Commits/s | p50 / p99 | PUTs/s | Node cores | Largest log tail, MiB | Lateness p99 |
|---|---|---|---|---|---|---|---|---|
| C1, `standard` | Before 1 | 3291296145 | 4,969 | **65.8** / **543** | 427 | 2.74 | 4.1 | 10.4 |
| C1, `standard` | Before 2 | 1409467330 | 4,974 | **59.2** / **160.4** | 434 | 2.79 | 4.1 | 1.1 |
| C1, `standard` | Before 3 | 476713133 | 4,981 | **59.6** / 154 | 436 | 2.69 | 4.1 | 1.2 |
| C1, `standard` | After 1 | 3115822192 | 4,966 | 48.5 / 88.9 | 223 | 1.67 | 4.1 | 0.8 |
| C1, `standard` | After 2 | 1216205734 | 4,942 | 48.0 / 90.7 | 224 | 1.62 | 4.2 | 0.8 |
| C1, `standard` | After 3 | 2223603185 | 4,968 | 47.8 / 89.7 | 224 | 1.55 | 4.2 | 0.7 |
| C1, `express` | Before 1 | 804497237 | 4,976 | 13.0 / **969** | 574 | 2.59 | 4.1 | 90.4 |
| C1, `express` | Before 2 | 886738104 | 4,978 | 12.8 / **121** | 588 | 2.60 | 4.1 | 1.3 |
| C1, `express` | Before 3 | 2794817122 | 4,971 | 12.9 / **203** | 589 | 2.66 | 4.1 | 2.8 |
| C1, `express` | After 1 | 2203899335 | 4,977 | 10.3 / 18.2 | 1,012 | 2.35 | 4.1 | 0.8 |
| C1, `express` | After 2 | 2294808871 | 4,990 | 10.1 / 17.1 | 1,013 | 2.13 | 4.1 | 0.7 |
| C1, `express` | After 3 | 1188937617 | 5,004 | 9.9 / 16.5 | 994 | 1.89 | 4.1 | 0.6 |
| C2 | Before 1 | 618188574 | 10,008 | 87.8 / 213 | 85 | 1.85 | 7.5 | 1.8 |
| C2 | Before 2 | 1430814251 | 9,982 | 106 / 343 | 83 | 1.95 | 7.6 | 2.1 |
| C2 | Before 3 | 3699733891 | 9,982 | 84.7 / 236 | 85 | 1.91 | 6.9 | 1.9 |
| C2 | After 1 | 3620741888 | 9,995 | 54.8 / 124 | 84 | 1.66 | 9.1 | 1.5 |
| C2 | After 2 | 1099221297 | 9,997 | 55.7 / 154 | 84 | 1.72 | 7.3 | 1.6 |
| C2 | After 3 | 3002484130 | 9,966 | 55.8 / 145 | 85 | 1.69 | 16.0 | 1.6 |

C1 is now met on both profiles. On `express` that takes 1.7 times the PUTs. The generator was late in both C1 measurements of the first run.
Both commits sustain C2's offered 10,000/s to within 0.4%, but the last run reached the log tail's cap.

### Wakes

The *baseline* is `8eedd37`, demand paging with hedged requests, and *final* is `f7a2e21`. The rate is 417/s. The final runs of `shop` at 2 GB have
the full 25,000 wakes. **All others have 4,000, which last under 10 s** and leave only about four samples above the p99 of W4 and W5.

    export TMPDIR=/dev/shm
    bench/run wake-storm
    SCHEMA=chat bench/run wake-storm --count 4000    # likewise SIZE=20GB, the other schemas and the baseline

Cells are p50 / p99.

| Database | Run | W1 | W2 | W3 | W4 | W5 | All, p99 | Max |
|---|---|---|---|---|---|---|---|---|
| `shop` | Baseline 1 | 138 / 214 | **153** / **1,841** | 992 / **1,892** | 1,212 / **1,372** | 285 / 393 | 1,829 | 1,994 |
| `shop` | Baseline 2 | 136 / 211 | **149** / **1,808** | 981 / **1,883** | 1,191 / **1,413** | 283 / 425 | 1,812 | 1,929 |
| `shop` | Baseline 3 | 135 / 208 | **149** / **1,791** | 971 / **1,871** | 1,187 / **1,372** | 281 / 407 | 1,787 | 1,957 |
| `shop` | Final 1 | 75 / 197 | 34 / 110 | 122 / 301 | 222 / 423 | 133 / 249 | 310 | 635 |
| `shop` | Final 2 | 65 / 113 | 29 / 59 | 102 / 196 | 197 / 274 | 120 / 223 | 238 | 318 |
| `shop` | Final 3 | 65 / 115 | 29 / 59 | 104 / 197 | 196 / 273 | 121 / 229 | 235 | 340 |
| `chat` | Baseline 1 | 160 / 245 | **174** / **2,902** | 986 / **2,995** | 3,792 / **4,102** | 587 / **734** | 3,968 | 4,283 |
| `chat` | Baseline 2 | 157 / 238 | **172** / **2,944** | 960 / **2,970** | 3,758 / **4,161** | 587 / **751** | 3,959 | 4,198 |
| `chat` | Baseline 3 | 170 / **304** | **188** / **3,414** | 1,007 / **3,590** | 3,917 / **5,000** | 617 / **981** | 4,513 | 5,513 |
| `chat` | Final 1 | 94 / **401** | 41 / **220** | 170 / **521** | 534 / **1,262** | 237 / **782** | 759 | 1,538 |
| `chat` | Final 2 | 93 / 249 | 41 / 126 | 166 / **477** | 513 / 885 | 232 / **820** | 698 | 1,535 |
| `chat` | Final 3 | 94 / 244 | 39 / **158** | 152 / **549** | 533 / **1,460** | 234 / **1,111** | 782 | 1,567 |
| `shop`, 20 GB | Final 1 | 76 / 142 | 31 / 66 | 135 / 268 | 265 / 350 | 138 / 228 | 307 | 370 |
| `shop`, 20 GB | Final 2 | 76 / 141 | 31 / 63 | 138 / 275 | 273 / 359 | 139 / 232 | 313 | 371 |
| `shop`, 20 GB | Final 3 | 73 / 133 | 30 / 60 | 129 / 271 | 263 / 348 | 133 / 238 | 304 | 379 |
| `uuid` | Final 1 | 105 / **2,282** | 48 / **217** | 427 / **4,463** | 646 / **3,808** | 191 / **2,449** | 3,456 | 5,507 |
| `uuid` | Final 2 | 101 / **3,255** | 47 / **202** | 465 / **7,768** | 690 / **6,392** | 189 / **3,599** | 5,956 | 8,311 |
| `uuid` | Final 3 | 89 / 183 | 41 / 109 | 267 / **1,267** | 440 / **1,338** | 161 / 284 | 661 | 2,062 |
| `wide` | Final 1 | 90 / 209 | 36 / 115 | 171 / 352 | 287 / 503 | 143 / 299 | 395 | 582 |
| `wide` | Final 2 | 89 / 212 | 36 / 94 | 176 / 341 | 292 / 493 | 147 / 276 | 391 | 610 |
| `wide` | Final 3 | 88 / 212 | 34 / 118 | 172 / 360 | 288 / 523 | 146 / 265 | 405 | 940 |
| `documents` | Final 1 | 77 / 198 | 33 / 65 | 136 / 299 | 345 / 472 | 128 / 236 | 423 | 503 |
| `documents` | Final 2 | 78 / 190 | 34 / 66 | 138 / 317 | 352 / 524 | 133 / 234 | 429 | 587 |
| `documents` | Final 3 | 78 / 202 | 34 / 66 | 137 / 309 | 350 / 524 | 128 / 239 | 435 | 562 |

| p99 | W1 | W2 | W3 | W4 | W5 |
|---|---|---|---|---|---|
| Target | 250 | 130 | 450 | 900 | 450 |
| Roofline, `shop` at both sizes | 187 | 101 | 253 | 461 | 241 |
| Roofline, `chat` | 201 | 101 | 288 | 661 | 283 |
| Roofline, `uuid` | 187 | 102 | 330 | 547 | 280 |
| Roofline, `wide` | 186 | 102 | 252 | 416 | 241 |
| Roofline, `documents` | 230 | 102 | 234 | 541 | 239 |

Costs are means per wake, with hedges. A storm of 25,000 outlasts `idle_timeout`, so its costs include the sleeps of about half its databases.

| Database | Run | Seed | Rounds | GETs | MB read | $ per million | Node CPU ms | Lateness p99 | Retries |
|---|---|---|---|---|---|---|---|---|---|
| `shop` | Baseline 1 | 3682372724 | 24.0 | 54.8 | 1.6 | 28.2 | 13.6 | 1.2 | 0 |
| `shop` | Baseline 2 | 1909327158 | 24.2 | 55.4 | 1.6 | 28.4 | 10.4 | 0.6 | 0 |
| `shop` | Baseline 3 | 2590231173 | 23.4 | 53.6 | 1.6 | 27.7 | 10.6 | 0.6 | 0 |
| `shop` | Final 1 | 1480393375 | 3.7 | 28.2 | 3.2 | 22.1 | 16.4 | 2.6 | 0 |
| `shop` | Final 2 | 1445416209 | 3.7 | 28.6 | 3.2 | 22.2 | 9.9 | 0.9 | 0 |
| `shop` | Final 3 | 3299605492 | 3.7 | 28.6 | 3.2 | 22.2 | 10.4 | 1.0 | 0 |
| `chat` | Baseline 1 | 278308014 | 44.0 | 100.6 | 3.2 | 46.5 | 19.4 | 1.3 | 0 |
| `chat` | Baseline 2 | 3053013036 | 43.8 | 100.5 | 3.3 | 46.5 | 17.5 | 0.9 | 0 |
| `chat` | Baseline 3 | 1229917366 | 41.7 | 88.3 | 2.9 | 41.6 | 17.3 | 1.1 | 0 |
| `chat` | Final 1 | 391577894 | 5.9 | 96.1 | 6.4 | 44.7 | 25.0 | 2.3 | 0 |
| `chat` | Final 2 | 3433388604 | 6.0 | 101.5 | 6.8 | 46.8 | 26.6 | 2.6 | 0 |
| `chat` | Final 3 | 622720071 | 5.8 | 94.4 | 6.5 | 44.0 | 24.7 | 2.5 | 0 |
| `shop`, 20 GB | Final 1 | 2137469052 | 4.7 | 43.3 | 4.5 | 23.6 | 13.9 | 1.1 | 0 |
| `shop`, 20 GB | Final 2 | 3075449516 | 4.8 | 45.2 | 4.6 | 24.3 | 14.2 | 1.5 | 0 |
| `shop`, 20 GB | Final 3 | 2380640102 | 4.8 | 43.0 | 4.5 | 23.4 | 12.1 | 1.0 | 0 |
| `uuid` | Final 1 | 2472430562 | 6.8 | 121.5 | 5.2 | 54.8 | 26.4 | 2.5 | 156 |
| `uuid` | Final 2 | 3456718561 | 6.9 | 127.7 | 5.3 | 57.4 | 28.2 | 2.7 | 295 |
| `uuid` | Final 3 | 3193292739 | 6.8 | 129.7 | 5.4 | 58.2 | 21.7 | 2.2 | 0 |
| `wide` | Final 1 | 147378660 | 5.5 | 59.7 | 5.3 | 30.1 | 20.3 | 2.1 | 0 |
| `wide` | Final 2 | 1115380673 | 5.4 | 57.0 | 5.2 | 29.1 | 20.5 | 2.4 | 0 |
| `wide` | Final 3 | 74147750 | 5.6 | 59.5 | 5.1 | 30.0 | 18.3 | 2.0 | 0 |
| `documents` | Final 1 | 3619566680 | 5.4 | 43.6 | 3.8 | 23.7 | 12.7 | 1.1 | 0 |
| `documents` | Final 2 | 759355611 | 5.3 | 42.8 | 3.7 | 23.3 | 13.6 | 1.3 | 0 |
| `documents` | Final 3 | 2472533562 | 5.5 | 43.7 | 3.8 | 23.7 | 13.3 | 1.2 | 0 |

- `shop` at both sizes, `wide` and `documents` meet W1 to W5 in every final run. On `shop` the median p99 of all wakes fell from 1,812 to 238 ms.
- W6 at 20 GB is met: W1's p99 is 1.23 times that at 2 GB by medians, and 0.72, 1.25 and 1.16 times by run.
- **The held-out schema `chat` misses W3 and W5 in every run,** W2 and W4 in two, and W1 in one. Its median p99 of all wakes fell from 3,968 to 759 ms, but that of
  W1 did not improve (245 to 249), and neither did that of W5 (751 to 820). The cause was not investigated.
- **`uuid` overloads this machine at 417/s.** It misses W3 and W4 in every run, and every class in two. It needs over 50,000 GETs/s, and the nodes, the store and
  the generator share the cores. Which of them is the limit was not determined.
- **The two `uuid` runs with retries exited with an error, because the cold check failed.** Their counters were not kept. An overloaded repeat on a shared machine
  (`87f5166`, seed 1116090354, 1,351 retries) failed it too: 3 of 4,000 wakes reported no GET, while the store counted more GETs than the wakes reported. Another
  (seed 421880071, 2,000 wakes, 2 retries) passed. Probably a refused attempt had already woken the database for its retry; that is an inference.
- The first final run of `shop` was again the slowest and used 1.6 times the CPU time, as in [wake-storm.md](wake-storm.md).
- The virtual cores waited for the host for a total of 39, 1 and 12 s in the baseline runs, which lasted about 67 s each, and 45, 76 and 11 s in the final runs of about 400 s.

## One region at the peak, and a second comparison

Two more comparisons used the same kind of dedicated machine and the same method: three alternating runs of each commit, older first, no warm-up
run, and the newer commit's `wakedb-bench`. Every run is listed. Times are in ms, and misses are bold.

### One region's share of the peak

F1 took 55 and 62 s in the [full peak](full-peak.md), and [the rig's slow link](takeover.md) was the suspected cause. Here one region's load runs over
loopback, on two nodes pinned to 8 cores each. *Before* is `7516270` and *after* is `78cc433`. After the ramp, one node is killed at 31 s and
restarted at 61 s, and the other is paused from 91 to 121 s. `BENCH` is the generator's path and `DATASET` is `shop` at 2 GB.

    export TMPDIR=/dev/shm WAKEDB_IDLE_TIMEOUT=10s
    data=$(mktemp -d); cluster=$data/cluster.json; bench="taskset -c 16-31 $BENCH"
    taskset -c 16-31 build/release/wakedb dev --data-dir $data --base-port 0 --regions us --nodes-per-region 2 -- --threads 8 >/dev/null &
    dev=$!
    until [ -e $cluster ]; do kill -0 $dev || exit; sleep 0.1; done
    pids=($(jq '.nodes[].pid' $cluster)); mapfile -t argv < <(jq -r '.nodes[1].argv[]' $cluster)
    taskset -apc 0-7 ${pids[0]}; taskset -apc 8-15 ${pids[1]}
    peak="$bench peak --cluster $cluster --dataset $DATASET --threads 10 --databases 8000 --wakes-per-minute 2083 --reads 125000 --writes 3333 --reads-per-request 10 --seconds 140 --allow-failures"
    $peak --steps import,fork
    start=$(($(date +%s) + 3))
    $peak --steps load --seed $SEED --start-time $start --result peak.result &
    load=$!
    sleep_until() { sleep $(jq -n "$start + 30 + $1 - now"); }
    sleep_until 31; kill -KILL ${pids[1]}
    sleep_until 61; taskset -c 8-15 "${argv[@]}" &>$data/logs/restarted.log &
    restarted=$!
    sleep_until 91; kill -STOP ${pids[0]}
    sleep_until 121; kill -CONT ${pids[0]}
    wait $load; status=$?
    cp -r $data/logs .; kill -KILL $restarted $dev; wait; sleep 1; rm -rf $data; exit $status

The first 30 s, without a fault, as p50 / p99 / p99.9. The generator's lateness had a p99 of at most 0.7.

| Run | Seed | Reads/s | Wake | Read | Commit | Cores of each node |
|---|---|---|---|---|---|---|
| Before 1 | 4183016545 | 127,856 | 77 / 254 / 277 | 0.5 / 36 / 64 | 50 / 99 / 124 | 2.5, 2.8 |
| Before 2 | 1982480037 | 127,430 | 67 / 233 / 277 | 0.5 / 35 / 64 | 49 / 96 / 121 | 2.5, 2.5 |
| Before 3 | 1953932041 | 124,613 | 66 / 231 / 258 | 0.5 / 36 / 64 | 50 / 98 / 120 | 2.3, 2.2 |
| After 1 | 2668921313 | 125,640 | 66 / 241 / 277 | 0.5 / 36 / 63 | 48 / 95 / 120 | 2.3, 2.3 |
| After 2 | 3517696670 | 122,180 | 67 / 226 / 256 | 0.5 / 36 / 64 | 49 / 96 / 120 | 2.2, 2.3 |
| After 3 | 2124999749 | 119,610 | 64 / 229 / 273 | 0.5 / 36 / 64 | 49 / 95 / 118 | 2.2, 2.1 |

Failed operations are those of the fault's 10 s window, plus those until the next fault or the end. The survivor's cores are the mean over the outage.

| Fault | Run | Databases | Failover p50 / p99 | Failed operations | Survivor's cores | Read p99 in each 10 s from the fault |
|---|---|---|---|---|---|---|
| Kill | Before 1 | 341 | 2,751 / 3,557 | 970 + 326 | 4.8 | 3,624, 7,315, 424, 7,650, 8,590, 612 |
| Kill | Before 2 | 327 | 2,785 / 3,691 | 1,058 + 0 | 4.6 | 4,362, 315, 931, 4,362, 7,516, 2,986 |
| Kill | Before 3 | 300 | 3,121 / 3,590 | 1,241 + 3,015 | 4.5 | 3,456, 6,510, 9,932, 10,066, 6,442, 10,066 |
| Kill | After 1 | 338 | 2,584 / 3,355 | 947 + 0 | 4.1 | 2,651, 46, 48, 69, 44, 38 |
| Kill | After 2 | 343 | 2,819 / 3,523 | 696 + 0 | 4.3 | 2,785, 110, 123, 145, 57, 45 |
| Kill | After 3 | 318 | 2,584 / 3,188 | 719 + 0 | 4.1 | 2,517, 47, 49, 56, 41, 37 |
| Pause | Before 1 | 275 | 4,295 / **5,302** | 715 + 301 | 5.5 | 7,919, 6,577, 5,704, 3,792, 2,483 |
| Pause | Before 2 | 323 | 3,926 / 4,094 | 915 + 905 | 4.6 | 5,033, 8,456, 9,798, 1,158, 1,711 |
| Pause | Before 3 | 299 | 3,859 / 3,993 | 990 + 0 | 4.4 | 4,127, 98, 61, 914, 45 |
| Pause | After 1 | 311 | 3,859 / 3,959 | 267 + 0 | 4.3 | 3,825, 45, 47, 48, 39 |
| Pause | After 2 | 293 | 3,725 / 3,825 | 160 + 0 | 4.4 | 3,725, 42, 48, 120, 41 |
| Pause | After 3 | 300 | 3,892 / 4,027 | 391 + 0 | 4.6 | 3,926, 4,899, 6,711, 5,570, 1,510 |

All 140 s; the counts include the ramp. Writes in flight on the paused node wait for it, which sets the p99.9 of commits.

| Run | Wake | Read | Commit | Requests | Acknowledged writes | Unknown outcome | Largest RSS, MiB |
|---|---|---|---|---|---|---|---|
| Before 1 | 110 / 3,959 / 6,778 | 0.9 / 5,570 / 9,932 | 72 / 2,751 / 31,407 | 2,552,187 | 535,063 | 1,079 | 12,671 |
| Before 2 | 93 / 1,141 / 3,523 | 0.7 / 4,027 / 9,932 | 68 / 1,829 / 31,139 | 2,580,425 | 540,173 | 1,177 | 13,011 |
| Before 3 | 95 / 1,292 / 30,602 | 0.8 / 4,194 / 10,201 | 67 / 1,845 / 31,139 | 2,506,766 | 524,883 | 1,471 | 13,023 |
| After 1 | 79 / 612 / 3,624 | 0.7 / 2,282 / 3,691 | 62 / 1,711 / 30,870 | 2,549,001 | 534,615 | 1,033 | 8,029 |
| After 2 | 83 / 864 / 3,993 | 0.7 / 2,315 / 3,590 | 64 / 1,745 / 30,602 | 2,540,975 | 534,666 | 798 | 7,983 |
| After 3 | 82 / 638 / 4,563 | 0.7 / 3,053 / 7,046 | 65 / 1,678 / 30,870 | 2,559,722 | 538,811 | 804 | 7,947 |

- No answer was wrong, every acknowledged write was read back, and every wake made a store request. 97% of the read requests hit the cache.
- The newer commit meets F1 in all six faults, and C1 before them. The older one meets F1 in five, so the misses of tens of seconds depend on the rig.
  **This does not isolate the network:** the rig's nodes also had fewer usable cores, and served reads for other regions.
- The gain is in the time after the takeover. Before, reads took seconds and operations failed for up to a minute after a fault. After, no operation
  failed outside the fault's window.
- **In After 3, the p99 of reads still stayed at seconds for the 50 s from the pause to the end,** while that of commits was at most 411 after the first window.
  The reads' lateness was as large and that of wakes was 0.5, so the reads queued for their database's client connections. Why those queues did not drain was not investigated.
- The virtual cores waited for the host for a total of 1.6 to 2.8 s per run.

### Reads, commits and failover

*Before* is `7516270` and *after* is `7e26181`. Each run executed these commands in order, in about 300 s:

    export SIZE=50MB TMPDIR=/dev/shm
    NODES=1 THREADS=1 bench/run reads --threads 8 --databases 1 --seconds 5
    NODES=1 THREADS=8 bench/run reads --threads 12 --databases 1 --seconds 5    # and --databases 500
    NODES=1 bench/run roofline --seconds 3
    THREADS=4 bench/run commits --databases 1500 --rate 5000 --seconds 15       # and --profile express
    NODES=1 THREADS=8 bench/run commits --databases 1 --rate 10000 --seconds 30
    SIZE=2GB THREADS=8 bench/run failover --fault kill --fault-seconds 10       # and --fault pause

**This machine's host was contended.** The roofline is one binary, yet its best run is 1.43 times its worst.

| | Before 1 | After 1 | Before 2 | After 2 | Before 3 | After 3 |
|---|---|---|---|---|---|---|
| Total wait of the virtual cores for the host, s | 13 | 289 | 83 | 64 | 374 | 34 |
| Roofline per core | 110,966 | 77,849 | 109,282 | 109,041 | 90,558 | 101,596 |
| Its seed | 416260244 | 3860274771 | 1194487048 | 2058448107 | 946547434 | 2854226426 |

| Node threads, databases | Run | Seed | Reads/s | Per node core | Generator cores | p99 at half load | Lateness p99 |
|---|---|---|---|---|---|---|---|
| 1, 1 | Before 1 | 2415329489 | 44,403 | **44,910** | 1.31 | 1.09 | 0.24 |
| 1, 1 | Before 2 | 3085119342 | 41,768 | **42,070** | 1.28 | 0.68 | 0.24 |
| 1, 1 | Before 3 | 2487911868 | 41,414 | **41,771** | 1.30 | 0.63 | 0.23 |
| 1, 1 | After 1 | 207057088 | 54,659 | 55,384 | 1.32 | **33.16** | 14.58 |
| 1, 1 | After 2 | 2958374302 | 49,381 | 50,037 | 1.50 | **15.30** | 0.28 |
| 1, 1 | After 3 | 625693360 | 49,507 | **49,944** | 1.57 | 0.91 | 0.26 |
| 8, 1 | Before 1 | 2356976314 | 353,294 | **44,586** | 8.49 | 0.80 | 0.17 |
| 8, 1 | Before 2 | 1871644054 | 275,406 | **35,466** | 7.82 | **9.04** | 5.01 |
| 8, 1 | Before 3 | 3159094654 | 347,897 | **44,108** | 8.65 | 0.88 | 0.23 |
| 8, 1 | After 1 | 755617539 | 272,678 | **35,203** | 7.81 | 0.97 | 0.33 |
| 8, 1 | After 2 | 3196504854 | 284,217 | **35,902** | 7.83 | 0.58 | 0.18 |
| 8, 1 | After 3 | 3362110448 | 248,956 | **35,775** | 7.05 | **2.47** | 1.17 |
| 8, 500 | Before 1 | 1310175239 | 296,889 | **37,285** | 7.37 | 0.90 | 0.15 |
| 8, 500 | Before 2 | 2392313957 | 187,731 | **25,287** | 5.84 | **9.37** | 4.29 |
| 8, 500 | Before 3 | 2663254688 | 272,772 | **34,245** | 7.66 | 0.84 | 0.17 |
| 8, 500 | After 1 | 4196688625 | 142,456 | **22,429** | 4.99 | **25.10** | 16.97 |
| 8, 500 | After 2 | 2223538652 | 263,972 | **33,262** | 7.62 | 0.85 | 0.18 |
| 8, 500 | After 3 | 2901804608 | 234,753 | **29,841** | 7.21 | **2.31** | 1.05 |

One thread's median rose by 19%, to R1's rate, but two runs miss its p99, one of them without generator lateness.
**With eight threads the medians fell, by 19% with one database and 13% with 500.** The generator, which is one binary, also made 12% and 9% fewer
reads per core, so the host may explain much of that. These runs do not exclude a regression.

| Target | Run | Seed | Commits/s | p50 / p99 | PUTs/s | Node cores | Largest log tail, MiB | Lateness p99 |
|---|---|---|---|---|---|---|---|---|
| C1, `standard` | Before 1 | 2960129890 | 4,977 | 48.0 / 90.7 | 260 | 1.49 | 4.2 | 0.7 |
| C1, `standard` | Before 2 | 2112599383 | 4,958 | 48.0 / 91.5 | 220 | 1.44 | 4.1 | 0.7 |
| C1, `standard` | Before 3 | 1854216724 | 4,963 | 47.8 / 90.7 | 323 | 1.98 | 4.2 | 1.2 |
| C1, `standard` | After 1 | 4074469062 | 4,967 | 49.9 / 92.8 | 311 | 2.16 | 4.1 | 2.2 |
| C1, `standard` | After 2 | 3810888003 | 4,940 | 48.2 / 87.8 | 234 | 1.59 | 4.1 | 0.8 |
| C1, `standard` | After 3 | 3816457472 | 4,972 | 47.8 / 89.7 | 245 | 1.48 | 4.1 | 0.7 |
| C1, `express` | Before 1 | 1113447082 | 4,994 | 9.6 / 15.8 | 984 | 1.60 | 4.1 | 0.5 |
| C1, `express` | Before 2 | 3406717009 | 5,013 | 9.9 / 16.4 | 983 | 1.79 | 4.1 | 0.6 |
| C1, `express` | Before 3 | 3105206584 | 4,988 | 10.5 / 18.2 | 955 | 2.28 | 4.1 | 1.2 |
| C1, `express` | After 1 | 2254871886 | 4,973 | 10.3 / 18.0 | 996 | 2.19 | 4.1 | 1.1 |
| C1, `express` | After 2 | 3117756374 | 5,019 | 9.7 / 15.9 | 958 | 1.68 | 4.1 | 0.5 |
| C1, `express` | After 3 | 2415007560 | 5,001 | 9.6 / 15.6 | 958 | 1.53 | 4.0 | 0.5 |
| C2 | Before 1 | 2214682541 | 9,987 | 53.2 / 114 | 85 | 1.43 | 7.0 | 1.3 |
| C2 | Before 2 | 2078143376 | 9,972 | 53.4 / 111 | 85 | 1.47 | 6.6 | 1.3 |
| C2 | Before 3 | 4213376167 | 9,992 | 56.8 / 129 | 83 | 1.62 | 6.9 | 1.7 |
| C2 | After 1 | 481311439 | 9,909 | 57.0 / 132 | 82 | 1.56 | 15.7 | 1.6 |
| C2 | After 2 | 1722966467 | 10,036 | 55.6 / 122 | 83 | 1.43 | 7.2 | 1.2 |
| C2 | After 3 | 3628568963 | 9,990 | 55.2 / 128 | 85 | 1.53 | 7.2 | 1.5 |

C1 is met in every run. C2 sustains the offered rate to within 0.4%, except in After 1, which was 0.9% below it with a tail near the cap.

| Fault | Run | Seed | Databases | Recovery p50 / p99 | Client errors | Writes read back |
|---|---|---|---|---|---|---|
| Kill | Before 1 | 2457364817 | 496 | 2,282 / 2,382 | 563 | 327,391 |
| Kill | Before 2 | 2499588446 | 485 | 2,357 / 2,515 | 868 | 326,144 |
| Kill | Before 3 | 3427255165 | 502 | 2,416 / 2,525 | 656 | 326,826 |
| Kill | After 1 | 2914081465 | 462 | 2,475 / 2,584 | 548 | 326,266 |
| Kill | After 2 | 429713610 | 478 | 2,617 / 2,684 | 1,544 | 325,256 |
| Kill | After 3 | 3922470617 | 500 | 2,416 / 2,575 | 1,791 | 324,813 |
| Pause | Before 1 | 3365483755 | 514 | 3,590 / 3,674 | 684 | 327,025 |
| Pause | Before 2 | 3592329529 | 497 | 3,414 / 3,532 | 594 | 327,270 |
| Pause | Before 3 | | | No result | | |
| Pause | After 1 | 4133713104 | 475 | 3,314 / 3,414 | 1,729 | 325,462 |
| Pause | After 2 | 3027053406 | 493 | 3,515 / 3,607 | 1,865 | 326,327 |
| Pause | After 3 | 768906656 | 499 | 3,464 / 3,582 | 811 | 325,555 |

F1 is met in every completed run. Before 3 reached the timeout of 321 s for all its commands 62 s into the pause scenario, which takes 72 s.
**Four of the newer commit's six faults had two to three times the client errors.** These clients never retry, so the new bound on queries that wait for a
takeover (`125e227`) is a possible cause; the errors' codes were not kept. No answer was wrong, and no operation failed outside `failover`.
