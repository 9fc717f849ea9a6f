# Commits, reads and failures on an idle machine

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
