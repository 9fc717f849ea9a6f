# A wake in one round trip

## Problem

With its pages on the node's disk, a wake still waited for serial store requests: a read for the manifest GET and then its execution, and a write for that GET,
the claim PUT and a log PUT. With the disk cache alone, `wake-storm` on cached databases gave first writes 110 / 211 ms (p50 / p99), against target D1's p99 of 120.
The later requests of a page load also waited for the claim, which started only after the GET.

## Options

| Design | Rule | Idea |
|---|---|---|
| Cached manifest | C7 | The query and the claim start on the manifest of the last sleep, beside the GET. The GET or the claim verifies it. |
| Inline tail | C8 | The claim of a query that writes is delayed until something waits for it, and stores the commits until then. |
| Retained claim | C9 | The epoch continues through sleep. The node keeps a record of about 200 bytes, and the manifest in the manifest cache. |

Each has a setting, so that `wake_designs_experiment` can run it alone. That runs four nodes and a region 100 ms away in virtual time on the profile `s3`, with disk caches and free CPU.
1,500 small databases get one request every 65 s plus a lognormal time with median 90 s, so each of the 3,509 requests in 10 minutes is a wake. This traffic is an assumption.
Manifest requests include hedges and the sleep's. Times are p50 / p99 in ms, from one seed: 694 writes give a p99 only to about 20 ms.

| Design | Read | Write | Bounded read from the other region | Manifest GETs, PUTs per wake |
|---|---|---|---|---|
| None | 21 / 70 | 113 / 242 | 138 / 205 | 3.0, 2.1 |
| Cached manifest | 20 / 55 | 85 / 225 | 134 / 196 | 3.0, 2.1 |
| Inline tail | 21 / 75 | 65 / 172 | 137 / 214 | 3.0, 2.1 |
| Both | 20 / 56 | 40 / 140 | 135 / 191 | 3.0, 2.1 |
| Retained claim | 0 / 33 | 43 / 183 | 116 / 174 | 0.6, 0.8 |
| **All three** | **0 / 28** | **41 / 129** | **115 / 161** | **0.6, 0.7** |

Execution is free here, so the cached manifest gains a read only a shorter tail: its claim hedges the GET. The real runs below show the overlap.
A read from another region does not lose by a retained claim, as we had expected. Its first query is forwarded in either case, and its replica then subscribes and keeps the primary awake.
A subscription that finds only a retained claim releases it, because the replica would otherwise poll for an owner that never answers.

One of the four nodes then fails or drains. It held about 270 retained claims.

| Event | Design | First 30 s (152 wakes): p99, above 500 ms | Next 9.5 min: p50 / p99 | Drain, ms |
|---|---|---|---|---|
| Crash | Without retained claims | 87, 0 | 23 / 112 | |
| Crash | With them | 1,349, 3 | 0 / 143 | |
| Drain | Without | 125, 0 | 23 / 117 | 531 |
| Drain | With | 111, 0 | 0 / 111 | 781 |

That is the cost of C9: a sleeping database of a failed node waits for the takeover's lease wait (T4), and afterwards its first read waits for a claim PUT.
A node that has not used the closed stream for 2 minutes seals it and waits again. A drain releases 128 claims at a time, so by estimate the limit of 20,000 takes 7 s.
A pause that both of a node's clocks miss can now also give a stale read of a sleeping database, as it can of an awake one.

## The claim's tail

With the three designs, the p99 was the claim's one PUT, for first writes and for the second request of a page load. Two changes followed:

- A claim that a write or transaction waits for is hedged at once. Unlike a log slot, no later PUT repeats it. That costs one PUT for each such wake. Hedging every claim would cost $7.50 an hour at 417 wakes/s.
- A later read that finds the claim pending sends another GET of the manifest (F2), and takes whichever proof comes first. One such GET runs at a time.

In the experiment without retained claims, writes went from 40 / 140 to 35 / 116. The real runs are `SIZE=200MB bench/run wake-storm --cached --rate 208 --count 5000` on `shop`, from manifests without an owner:
one node on 4 cores of a busy 32-core machine, one run each. The first row is 8a7a1184 with both settings off, and the last is the work before 9675b1bf, which hedged only claims with a commit.

| p50 / p99 ms | Lookup (W1) | Page load (W4) | Write (W5) | All | GETs, PUTs per wake |
|---|---|---|---|---|---|
| Neither C7 nor C8 | 27 / 259 | 76 / 885 | 125 / 376 | 35 / 376 | 2.8, 1.2 |
| The same, in each of its first four windows of 5 s | 24–26 / 71–83 | 70–77 / 178–216 | 119–127 / 207–233 | 31–35 / 179–185 | |
| C7 and C8 (8a7a1184) | 22 / 61 | 52 / 148 | 48 / 157 | 25 / 107 | 2.4, 1.1 |
| With the hedge and further GETs | 22 / 60 | 49 / 126 | 47 / 126 | 26 / 98 | 2.8, 1.2 |

The first run had disk errors and misses, and a last window far slower than the others, so its second row is the fair one. The hedge changes only W5, and the further GETs only W4.
The roofline is one hedged GET for a read, 20 / 56, and one hedged PUT for a write, 35 / 116. The profile applies a PUT at a uniformly random moment before its reply, which may flatter hedges of a CAS.

An interactive first transaction still takes two PUTs. Its statements could be proved by F2 and its commit stored by the claim, but a refused claim would then end a transaction that the client has seen. [Measurements](first-transaction.md) later chose to hedge its commit instead.

## Choice

All three are on. C7 and C8 cost no further request unless the cached manifest is outdated. C9 makes the median read free of store requests and saves two thirds of the manifest PUTs,
for about 1.5 s per crash on that node's share of the returning databases. `ownership_timeout = 0` removes that.

- **A write's outcome can be unknown where it was refused.** A claim that times out used to give 503, since it had no commit. Now the node repeats it until `commit_timeout`, and reads the manifest.
  The same epoch proves the outcome either way. A later epoch or a tombstone does not, so the answer is 504. The inline tail is compared too: the model finds an abandoned claim of the same node and epoch with another commit.
- **The inline tail is an inherited tail.** Takeovers, C4 and followers read both through one function, so no new recovery path exists.
- **The claim waits for demand, not for the first commit.** So a pipeline of several writes needs one PUT. A program that leaves a transaction open sends the claim at once, as before, so that it overlaps the page misses. The delay ends after 250 ms.
- **A retained claim can always be forgotten,** because C4 already handles a manifest that names a live stream without a primary. So a failed release needs no retry queue.
- **Every administrative request releases a retained claim,** and then sees a sleeping database. The alternative was a retained case in the status, flush, fork, deletion, move and revocation. The cost is one PUT. Only a listing shows the owner.
- **A node retains only the databases that placement gives it.** Otherwise a node that joins would never get those that return within 10 minutes.
- MinIO accepts `If-Match` on a missing key, so the claim of an old cached manifest could replace a lost one and roll the database back. Each node tests its store at start, and there the claim follows the GET.

The earlier `ownership_timeout` kept the whole primary, 256 KiB and its cached pages, and is gone.

## What went wrong

- We first accepted only the cached manifest's nonce from the GET. The store model applies a request before its reply, so the GET often returned the wake's own claim, and the read then waited for the PUT: 50 ms instead of 30. The claim's nonce now verifies too.
- The first version lost a write. After an outdated manifest, the same resolution opened a second primary while the closed first one was still in the table, and the insertion did nothing.
  The next wake took the unlisted epoch for an abandoned claim. The model has no table, and 900 simulation seeds missed it: with free CPU, the retry always starts a third primary before the second can commit.
  The upgrade test found it by deleting and recreating a name. `AddPrimary()` now checks its insertion, which turns the whole kind into a crash that the simulation reaches.
- A review found that a primary could close between its flush and the recording of its claim, so that a wake replaced the claim first. The record is now added only while the primary is open.
- Thirteen tests and scripts assumed that a database's first write is in the log. They now turn inline tails off or read first, and the inline case has tests of its own.
