# The final runs of 0.4.0

[The performance page](../docs/performance.md) has the method and the results. This entry has the order of the runs, what that page omits, and what failed.
Each series had a fresh VM of 32 cores, and each step is one call of `bench/measure-targets`. "Host wait" is the seconds that all cores waited for the VM's host during the step.

## Series 1: `77d28cda` and `8eedd37`

| Lanes | Seconds | Host wait |
|---|---|---|
| `disk`, then `n1-shop-20GB` beside `d1-shop-20GB` | 714 | 1 |
| Three times `n1-shop@8eedd37,n1-shop,d1-shop`, beside `n1-history,d2-shop,d2-uuid` | 606 | 5 |
| `b1-20GB,c1-express`; `x2,f2-scan,f2-cte,f2-cold,f2-memory`; `q1,q1-held-out,q3,warm-sql`; `w7,w8` | 488 | 729 |
| `x5` | 284 | 7 |
| `d2-peer-shop` beside `f1-kill` | 98 | 635 |

| `shop` | p50 | p99 | CPU ms | GETs |
|---|---|---|---|---|
| `77d28cda`, N1 | 79.7, 78.6, 78.9 | 274, 273, 274 | 8.58, 8.55, 8.30 | 40.7, 39.7, 39.3 |
| `77d28cda`, D1 | 23.8, 23.7, 24.6 | 99.4, 96.2, 108 | 3.93, 3.78, 3.88 | 2.46, 2.45, 2.45 |
| After the history | 85.2 | 281 | 9.52 | 41.3 |
| D2 at 833/s | 24.2 | 99.9 | 3.76 | 2.43 |

`8eedd37` took 23 serial rounds. It has no `memory_limit` and no preallocation, and ran with its default cache. W1's p99 was 150 at 2 GB, 260 at 20 GB and 155 after the history.

**`f2-cold` showed a regression:** the others' p99 was 99, 5.6 and 23 times that without noise, with 4,967 retries. Four runs on a loaded machine confirmed it, against none in 0.3.0, and [`eed2369b` fixed it](cold-scan-isolation.md).
The figure had last been measured on 0.2.0. `f2-memory` had 848 MiB and no refusal then.

## Series 2: `814737e3` and `f749712`

A round is N1 on `shop`, `uuid` and the applications for both commits, beside D1 on the same three. `f749712` ran first in rounds 1 and 3, and second in round 2.

| Lanes | Seconds | Host wait |
|---|---|---|
| Round 1 | 351 | 2 |
| `x1`, then `x4` | 356 | 116, of which 92 in `x4` |
| Round 2 | 355 | 350, all in the applications' runs |
| N1 and D1 on the other six workloads | 472 | 21 |
| Round 3 | 340 | 5 |
| `x5` | 423 | 160 |
| `r1@f749712,r1,r1,f1-kill,f1-pause`; `c1@f749712,c1,c2,c1-express,m1,t1`; `p1,r2,x2` | 308 | 293, all in `f1-pause`, `x2` and `t1` |
| `d2-peer-shop` beside `n1-spike,n1-uuid-60s` | 165 | 65 |

| N1 | Commit | CPU ms | GETs | Retries | Store's cores of 6 | Host wait |
|---|---|---|---|---|---|---|
| `shop` | `f749712` | 8.10, 8.61, 7.90 | 28.8, 29.1, 28.2 | 0, 0, 0 | 3.4, 3.3, 3.0 | 0, 0, 0 |
| `shop` | `814737e3` | 8.33, 8.80, 8.21 | 40.5, 39.6, 39.8 | 0, 0, 0 | 3.8, 4.0, 3.7 | 0, 0, 0 |
| `uuid` | `f749712` | 15.9, 16.4, 15.8 | 53.9, 51.4, 53.0 | 0, 0, 0 | 4.9, 4.8, 4.8 | 0, 0, 0 |
| `uuid` | `814737e3` | 14.1, 14.7, 15.2 | 51.6, 51.3, 57.4 | 7, 2, 1 | 4.8, 4.8, 5.2 | 0, 0, 0 |
| Applications | `f749712` | 20.0, 19.7, 18.4 | 61.8, 58.6, 61.3 | 1,693, 1,666, 268 | 3.9, 4.1, 4.0 | 0, 60, 0 |
| Applications | `814737e3` | 16.4, 20.4, 16.9 | 75.4, 60.2, 68.0 | 6, 15,216, 2 | 4.6, 3.4, 4.6 | 0, 126, 1 |

- On `uuid`, the median p99 of W1 rose from 327 to 398 and that of W5 from 420 to 510. The p99 of all classes is the same.
- The applications' p99 in the two uncontended runs comes from the first 5 s, with 990 and 1,026. Their later windows had 343 to 619.
- The spike's p99 by 5 s was 791, 491, 11,341, 10,939, 9,362, 6,258 and 2,819. No wake failed, and 32,505 were retried.
- One run of `f749712` had 28,663 warm reads/s per core with a p99 of 1.59 at half load, and commits of 48.1 / 91.0.
- X5's wake p99 by 30 s was 5,302, 6,845, 11,140, 10,201, 10,335, 10,066 and 6,711. The lost node's databases wrote again after 336 ms at the median and 2,919 at p99. All 762,528 acknowledged writes were read back.
- In `x2`, the admitted reads' p99 was 12.6 times normal. In series 1 it was 1.04 times.

## Runs without a result

| Run | Cause |
|---|---|
| `uuid` at 20 GB | Generating the file took more than the 1,000 s that it was given. `shop` took 530 s. Both lanes then began to generate it again, beside the set-up and storm of `d1-shop-20GB`. |
| `x5` in series 1 | Two nodes' disk caches stopped at 3.7 GB. Those partial files had probably filled the disk. With 53 GB free, the set-up worked. |
| `d2-uuid`, `d2-peer-shop` (twice), `n1-uuid-60s`, and `c1-express` and `f1-kill` in series 1 | The step's time ended first. The set-up of `d2-peer-shop` takes 140 s. |
| `w8` | The step's time ended 3 minutes after the move began. Whether the move is slower than in 0.2.0 is unknown. At 200 MB with 40 samples, both this release and 0.3.0 ended the whole scenario within 50 s. 0.3.0 had 207 ms and 1.09 there. |
