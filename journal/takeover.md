# Takeover: scanning, sealing and detecting lost segments

This describes release 0.1.0. [takeover-cost.md](takeover-cost.md) has the later changes.

## Scan concurrency

Every database of a dead node waits for one scan of its stream, up to about 3,000 slots, and then for 1.1 s of lease (T4). The goal
was about 2 s in total on `standard`. The scan is a sliding window of GETs without LIST. T1's seal and T2's fill are one parallel
round, because a seal above `e` is as harmless as a far seal.

`log_benchmark recovery PROFILE`: 3,000 slots, 1,000 databases, about 71,000 records, 15 seeds, a store scheduler with no latency
history. Cells are the median / maximum of `SealStream` in virtual seconds. The rows vary `kScanConcurrency`.

| GETs in flight | Profile | Writer idle | Writer still appending |
|---|---|---|---|
| 64 | `standard` | 2.80 / 2.86 | |
| 128 | `standard` | 2.08 / 2.28 | 2.16 / 2.47 |
| 192 | `standard` | 1.87 / 2.00 | 1.97 / 2.14 |
| **256** | `standard` | 1.71 / 1.81 | 1.83 / 2.01 |
| 384 | `standard` | 1.73 / 3.44 | 1.73 / 3.78 |
| 1,024 | `standard` | 3.36 / 3.53 | |
| 384 | `express` | 1.17 / 1.42 | 1.17 / 1.39 |
| 384 | `faulty` | 2.26 / 2.34 | 2.51 / 2.75 |

The first choice, 384, assumed that more is faster. Above 256, some runs take nearly 2 s longer, which is the length of a stall.
The probable cause, not verified, is that a large burst exhausts the hedge budget, so that a stalled GET is not hedged.

Segments stay compressed, with one chunk per database and an ordered index of chunks. Collecting all 1,000 databases took 0.14 to
0.23 s of real time on one core of a loaded machine. Memory is the compressed size of the retained slots: it is bounded in slots, not bytes.

## A deleted segment is not the end

Read literally, T1 seals the first hole. If something deleted an acknowledged segment, that silently drops the rest of the log, and does
not even stop the writer, which is far past the seals. So each segment carries the writer's confirmed watermark, and `e` is the first
slot without a segment *at or above the highest watermark*. Without damage this is the same slot as in T1.

A hole below the watermark has three explanations, and the order of reads separates them:

1. The GET ran before the PUT landed. The slot is read again after the watermark is known.
2. The writer trimmed it. The trim mark that T3 reads afterwards is above the hole.
3. Otherwise it is lost. A seal in the slot does not change this, so a second recovery reports the same error.

A directory inside a deleted object cannot say whom the loss affects, so every idle database would have to fail. Each segment therefore
repeats the directory of its predecessor, at about 20 bytes per entry. One zstd frame per database confines bit errors likewise, and gives
up compression across databases; that cost was not measured. `docs/formats/log.md` lists what stays undetectable. The Spin model has no
lost objects, so this refinement of T1 is covered only by tests.

## Races with trimming

- A taker that read an old mark can seal deleted slots. T3 catches it. Those seals lie below the mark and mean nothing.
- A late duplicate PUT can re-create a deleted slot. It has the original bytes and lies below the mark, so it costs only space.
  Deletion trails the mark by at least 5 s to make this rare, and garbage collection of a closed stream finds leftovers by LIST.
- A paused writer cannot create a slot from `e` on, because the mark never passes `e` and those seals are never deleted.

## Do the tests notice a missing rule?

Each clause was removed in turn. The race test runs 200 seeds on `faulty` with three takers, a follower, pauses and drift at the margin.

| Removed | Directed test fails | Race test fails |
|---|---|---|
| A3: waiting for earlier slots | yes | yes |
| T1: far seal | yes | no |
| T2: fill | yes | yes |
| T3: second read of the mark | yes | no |
| T4: wait | yes | yes |
| F1: probe only inside the window | yes | yes |
| F4: trim mark check | yes | yes |
| G2: keeping seals | yes | no |
| watermark | yes | no |

The random race misses T3. The scan looks `W + 256` slots ahead, so a trim must remove more than that during one takeover before
the taker seals a deleted slot. The directed test trims 400.

## Failover under load

`THREADS=4 bench/run failover --threads 2`: three nodes, each with about 500 forks of the 2 GB shop and 1,700 commits/s on `standard`, 45 s
before the fault. All nodes, the store and the generator shared one 8-core EPYC VM, whereas the target assumes 8 cores per node. The VMs
differed in speed by up to a factor of 2. Wake packs and the disk cache did not exist yet. Each row is one run.

| Fault | Recovery p50 / p99, s | Seal and scan, s | F1 (5 s) |
|---|---|---|---|
| Kill | 2.5 / 2.8 | 0.5 | met |
| Kill | 3.5 / 3.9 | 1.1 | met |
| Pause of 30 s | 4.2 / 4.8 | 0.8 | met |
| Pause of 10 s | 4.7 / 5.5 | 1.1 | **missed** |
| Pause of 30 s | 6.5 / 7.2 | 2.4 | **missed** |
| Pause of 10 s, 400 commits/s per node | 3.7 / 3.8 | 0.4 | |
| Kill with 1,015 databases and 71 MB of tails, all read at once | 5.1 / 6.8 | 1.0 | |
| The same with 1,040 databases, 500 commits/s per node | 4.7 / 5.1 | 1.3 | |

Every acknowledged write was read back, up to 429,000 per run, and none was stored twice. At full load clients saw 630 to 1,400 errors for a
kill and 2,500 to 3,100 for a pause.

Detection takes 0.4 s after a kill and about 2 s after a pause. With the lease wait, a pause therefore leaves under 2 s for all the work.
Writing a tail as a layer needs the base of each changed page, about 15 GETs per database, and that burst used over 80% of the VM.

The steps below used a kill after 10 s of load and 2 threads per node, each on a different VM, so differences under 0.5 s mean little.

| Step | p50 / p99, s |
|---|---|
| Fetch and upload after the lease wait | 4.7 / 5.9 |
| Do both during the wait. The records are fixed after T3, and nothing references the layer before the claim. | 4.1 / 4.8 |
| Also cache the tail's pages, which the first write had fetched again | 3.3 / 4.3 |
| Also run the first transactions during the wait, delaying only the claim | 3.4 / 4.4 |
| Rejected: the third row with 512 store requests in flight instead of 2,048 | 4.5 / 5.3 |

The fourth step gained nothing here, because the fetches outlast the wait. It stays because it should help with spare CPU, which was not
measured. Before these steps the full-length runs had a p99 of 5.9 s (kill) and 9.0 s (pause), with 2 threads per node.

## Reading before the verdict

After a pause, the steps that cannot overlap are detection (2.0 s), the seal with both reads of the mark (0.25 s), the lease (1.1 s), the
claim and the first commit (0.1 s together): a floor of about 3.45 s. Requests already sent to the paused node fail after 1.9 s, inside detection.
The scan and the base-page fetches are the only steps that grow with load, and they only read. So the nodes of the region now start them after
500 ms of silence (`TakeoverPrefetcher`). The detector is unchanged, and sealing still needs its verdict.

Virtual time on `standard`: three nodes, 2,900 slots, 212 forks of a 0.8 MB database on the failed node, all written at once. It has no CPU
cost, so it shows the least that the overlap gains. Cells are the range of recovery p99 over 3 seeds, or seed 1 alone. Each row adds to the one above.

| Step | Pause, s | Kill, s | GETs (pause) |
|---|---|---|---|
| Before | 3.79 to 3.95 | 2.31 | 17,100 |
| Scan on suspicion | 3.66 | 2.15 | 18,600 |
| The scan hedges only after 100 ms | 3.58 to 3.71 | | 11,100 |
| Fetch the tails' base pages on suspicion, hedged | **5.58 to 6.07** | 2.29 | 12,300 |
| Seal with commit priority | 3.59 to 3.75 | | 12,600 |
| Fetch those pages without hedges | 3.54 to 3.69 | 2.20 to 2.41 | 12,900 |

The first page prefetch made the seal take 1.6 to 2.7 s instead of 0.25 s. The probable cause: forks share a layer, so the burst hit one partition,
and its 503s cut the node's adaptive concurrency limit. Commit priority is exempt from that limit, and restored the time.

A query for a suspect now waits for the verdict instead of being sent to it. On real processes, client errors for a pause fell from 2,990 to 719
(one run each). A false suspicion costs each node of the region one scan, two GETs per database, and the packs and pages of its share, at most
once in 30 s per stream.

**The gain on real processes is not measured.** Before the change, a pause took 3.9 / 4.2 s (p50 / p99) on a shared 32-core machine at load
average 20. Every run after it found that machine saturated. At load 40 the first version took 7.0 / 8.3 s, with 3.2 to 3.6 s for the scan. At loads
above 100, writes took seconds even before the fault: in two paired runs the p99 was 22.6 and 19.9 s with the hedged prefetch, against 21.5 and
16.3 s without any, and the final version took 19.1 s. So the prefetch does not help a node without spare CPU, and may hurt it.

Not tried: one node scanning for all, and storing a recovered tail as deltas. Claiming databases without a request was rejected, because
it would depose a paused node that nobody needs.

## At the peak, on a slow link

The [full peak](full-peak.md) has two nodes per region, so a survivor gets twice its load and about 330 busy databases at once. On that rig it has 5.7
usable cores and receives at most about 180 MB/s, of which the doubled ordinary load wants 120 or more. A takeover moves about 3 MB: both packs, the
tail's base pages and the first misses. The link alone therefore needs over 5 s. One node of two was killed in each run:

| Version, each adding to the one above | Sealed after, s | Recovery p50 / p99, s |
|---|---|---|
| Admission queue only | | 18.5 / 66 |
| Congestion window, one permit per wake, packs not fetched twice | 4.5 | 10.2 / 23 |
| The scan skips repeated slots; wakes are refused when a worker's queue is long | 5.5 | 7.4 / 39 |
| All manifests first, 24 page prefetches at a time, 128 recoveries at a time | 4.6 | 10.3 / 17 |
| Fiber stacks mapped 64 at a time (a noisier run) | 4.4 | 12.2 / 18 |

In the third row the prefetch's packs filled the link ahead of the seal. Its manifest reads were probably shed as speculation, so those databases were
unknown as takeovers and competed with new wakes for admission for 30 s. Now the manifests come first, at query priority, and a listed database bypasses
wake admission. The median got worse and the tail better.

Clients open about 9,000 connections in the first 2 s, and the node stalled for that long with idle cores. Batched mappings removed the stall in the one run.

Not tried: recovering without the base pages, by appending the tail to the new owner's stream. It changes the protocol, and the first writes need
those pages anyway.

## A second pass on that rig

Two regions of two 8-core VMs, each node with 1/24 of the peak, and a node down for 30 s. Each row is one run, and other commits also differ between
the rows, so they do not isolate each change. "Failed" counts operations that clients abandoned after 10 s.

| Version, each adding to the one above | Nodes killed | Recovery p50 / p99, s | Failed |
|---|---|---|---|
| `7516270` | 1 | 9.7 / 18.5 | 124,000 |
| Losing hedges cancelled, blocks cached compressed | 1 in each region | 6.2 / 17.7 | 252,000 |
| At most 2,048 queries wait for a wake or takeover | the same | 8.7 / 14.8, and 9.1 / 16.1 | 140,000 and 142,000 |
| No pack prefetch while over 32 manifests are being read | the same | 5.5 / 13.4 | 136,000 |

- **Waiting queries cost connections.** Each one holds its client's connection, so clients opened 3,000 to 8,000 new ones a second, and a survivor fell to 1,266
  requests/s. Beyond `max_waiting_queries`, only the first query of each database waits, and the others get 429 at once. A limit of 512 was worse than 2,048.
- **A returning node fetched packs that it could not use.** Clients moved back to it, and it prefetched the packs of hundreds of databases that its neighbour
  owned. A storm has only a few manifest reads in flight, so their number tells the cases apart. With that limit the scan took 0.5 s and the takeovers about 6 s.
- **Other seals scanned every slot.** The collector and a restarted node sealed the dead stream without the scan that skips repeated slots, which filled the link for 3
  to 4.6 s. Every seal now starts with that scan.
- Before the last row, a pause of 30 s took 6.6 / 7.6 s with 12,000 failures. A partition of a region failed none of its local operations, whose p99 was 90 ms for
  reads and 233 ms for commits. Only reads across the partition failed.

What remains is capacity. A takeover moves 1.7 to 2.6 MB per database. The survivor then runs at 4.5 user and 2.5 system cores, with its tunnel at 70 to 90% of a core,
which is just the doubled load, so its clients' backlog drains slowly. At half the load it recovered in 7 to 9 s.

The rig varies more than these changes. In a later run of `78cc433`, one store VM lost 17% of its CPU time to its host and delivered under 100 MB/s. Its region was
congested before any fault, with a wake p99 of 3 to 4 s, and a pause there took up to 66 s to recover. The kill in the other region took 14.9 s at p99.

Not tried: refusing new replicas during a takeover.
