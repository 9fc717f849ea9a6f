# The full morning peak

## Result

The first 10-minute run collapsed and served 69% of the offered reads. After [admission control](admission-control.md), a
[congestion window](store-congestion.md) and less CPU per request, two more runs served 96.4% and 97.8%, and overloaded regions recovered.
**Their p99 is still the clients' 10 s timeout**, because more than 1% of the operations were on a failed or overloaded node. In no run was an
answer wrong or an acknowledged write found missing. [Two runs of the final code](#the-fourth-and-fifth-runs) served 97.0% and 96.9%. They had a slow
store VM and a lost node VM. [Without this rig's network](worker-balance.md#result), a region meets the targets through the same kill and pause.

## Rig

- 24 nodes of 8 cores and 32 GiB, 12 stores and 24 generators, each on its own AMD EPYC VM. VMs differ in speed by up to a factor of 2.
- Traffic passes through a single-threaded user-space tunnel on each VM. It was at 96% of a core with 210 MB/s, and with the VM's other
  system processes it took about 1.5 of a node's 8 cores. Each process may open 20,000 descriptors.
- The network delayed the 21 pairs among virginia, oregon, sao-paulo, london, mumbai, tokyo and sydney. The other 45 pairs used
  `--simulated-rtt-ms`. Both follow `world`. Generators reach every node without added delay.
- 400,000 forks, created in 69 s. 16,667 are of a 20 GB database, through one generator's `--source`, and the rest are of 2 GB.
- Settings other than the defaults: `--idle-timeout 10s --get-hedge-quantiles 0.9 --memory-cache-bytes 6GiB` and `MIMALLOC_LARGE_OS_PAGES=1`.

The workload and commands are those of [docs/benchmarks.md](../docs/benchmarks.md#morning-peak), at commit df005b1, with
**`--reads-per-request 10`: 1.5 M reads/s are 150,000 HTTP requests/s.** One read per request was not tried at full scale, because a
node's tunnel was at about 80% of a core with 30,000 requests/s.

## Short runs

Latencies are p50 / p99 in ms, from one run of 10 to 60 s each. None had a wrong answer or a lost write.

| Nodes | Change | Reads/s offered, served | Wake | Local read | Commit | Limit |
|---|---|---|---|---|---|---|
| 6 on one machine | 2% scale | 30 k, 27 k | 176 / 1,049 | 18 / 5,369 | 99 / 466 | Load average of 50 to 90 on 32 cores. 17,202 operations timed out in the ramp. |
| 2 | No wake packs, default hedging | 60 k, 57 k | 3,154 / 10,469 | 3,020 / 8,724 | 2,248 / 10,737 | Node CPU, 32% of it in page faults |
| 2 | Huge pages, 5 reads per request | 125 k, 130 k | 2,030 / 7,919 | 14 / 3,993 | 763 / 6,107 | The store's tunnel |
| 24 | Wake packs, one hedge | 1,500 k, 1,452 k | 256 / 12,348 | 16 / 10,469 | 123 / 16,240 | Two overloaded nodes |

These changes were not measured separately. `--weaken-reads` produced 441 stale reads in 10 s, so the freshness check can fail.

## The first 10-minute run

Each fault lasted 30 s: SIGKILL at 244 s, a pause at 364 s and a partition at 484 s. Latencies are p50 / p99 / p99.9 in ms and include
operations that were abandoned after 10 s.

| Window (s) | Event | Wakes/s | Reads/s | Writes/s | Wake | Local read | Commit | Failed |
|---|---|---|---|---|---|---|---|---|
| 0 |  | 408 | 1,507 k | 40,264 | 201 / 1,426 / 3,221 | 11 / 1,292 / 10,201 | 109 / 604 / 1,845 | 3,627 |
| 10 |  | 423 | 1,485 k | 39,754 | 212 / 2,785 / 10,335 | 10 / 5,973 / 10,737 | 107 / 1,208 / 3,557 | 9,029 |
| 30 | dallas collapses | 405 | 1,397 k | 38,779 | 226 / 13,153 / 23,622 | 11 / 12,348 / 13,422 | 113 / 17,717 / 29,259 | 97,940 |
| 120 |  | 386 | 1,377 k | 37,218 | 193 / 13,019 / 40,802 | 8 / 13,288 / 19,059 | 104 / 22,549 / 43,487 | 121,246 |
| 230 |  | 277 | 1,023 k | 28,369 | 415 / 21,743 / 31,139 | 27 / 24,428 / 33,286 | 218 / 32,212 / 47,782 | 656,100 |
| 250 | tokyo-2 killed | 277 | 935 k | 26,831 | 386 / 22,817 / 30,333 | 23 / 33,018 / 51,540 | 201 / 29,528 / 48,318 | 684,198 |
| 330 |  | 260 | 903 k | 25,993 | 847 / 24,696 / 35,970 | 51 / 30,065 / 42,413 | 319 / 29,528 / 40,265 | 780,794 |
| 370 | sao-paulo-2 paused | 204 | 619 k | 20,125 | 10,335 / 23,085 / 40,802 | 10,469 / 24,428 / 30,602 | 10,737 / 33,823 / 48,855 | 1,079,972 |
| 450 |  | 233 | 803 k | 24,333 | 4,496 / 24,159 / 41,876 | 7,583 / 24,428 / 31,407 | 2,215 / 34,897 / 49,929 | 876,091 |
| 490 | sydney cut off | 238 | 833 k | 25,114 | 839 / 24,428 / 40,265 | 58 / 30,065 / 48,318 | 281 / 31,944 / 49,929 | 832,467 |
| 590 |  | 225 | 788 k | 23,074 | 3,725 / 18,522 / 40,265 | 4,496 / 15,301 / 18,522 | 5,033 / 33,823 / 41,876 | 901,592 |
| 0 to 240 | Before the faults | 372 | 1,338 k | 36,321 | 214 / 15,569 / 31,675 | 11 / 15,972 / 30,870 | 114 / 24,159 / 41,339 | 5.0 M |
| 0 to 600 | | 293 | 1,029 k | 29,062 | 344 / 20,938 / 38,655 | 19 / 24,428 / 43,487 | 161 / 29,528 / 48,855 | 35.6 M |

| Measure | Result |
|---|---|
| Checks | 0 wrong answers in 83 M. All 18,319,280 acknowledged writes were read back. 103,023 writes had an unknown outcome. 19 wakes made no store request. |
| History checker beside it | 0 violations in 412,687 operations, with `--duration-s 620 --database-count 12 --think-time-ms 400 --admin-interval-ms 15000` on six nodes, the killed, the paused and a partitioned one included |
| C1 | Missed, even in the first window |
| C3 | Met: 3,092 PUTs/s at the full rate, and 3,117 at most |
| F1 | Not isolated. Overloaded nodes failed health checks too, and all such recoveries together took 28 s at p50 and 85 s at p99. |
| Cache hits | 96.9% of read requests. Replicas served 77% of the remote reads that allowed it. |
| Per node | Mean CPU of 3.6 to 5.3 cores; maximum RSS of 10.6 to 21.1 GiB |
| PUTs/s | 2,788: log 939, manifests 925, working-set packs 445, layers 431, heartbeats 43 |
| GETs/s | 33,835: layers 30,637, packs 1,215, manifests 1,189, log 510. There were also 33 LISTs/s and 881 DELETEs/s. |
| Request cost | $99.50 an hour |

## The collapse

Nodes had 10 to 45% idle CPU at the full rate. Near the end, these were seen on the overloaded nodes of six regions:

- Nearly 16,000 client connections, and `accept` failing with "Too many open files". Store and peer connections need the same descriptors.
- On the two profiled nodes, 24% and 38% of CPU in the kernel's search for a free port (`__inet_hash_connect`), after 200,000 outgoing connections.
- Store requests that timed out, up to 7,300 open SQLite connections, and health checks that flapped.

The explanation is an inference. A store attempt that times out closes its connection, and the retry opens another. The scheduler lowers its
limit of 2,048 only after a 503, so on a saturated link it keeps sending. Waiting clients open more connections, and a failed health check
sends a node's load to the region's only other node. The first node to fail spent 28% of its CPU zeroing newly allocated memory.

sao-paulo recovered from its pause, and sydney stayed healthy. One confound: 40 more VMs were started about 80 s into the run for the
measurements below, and may have shared hosts with these. dallas had collapsed before that; the other regions had not.

Not tried at that time: lowering the store's concurrency limit after timeouts, reserving descriptors for the store and peers, and refusing requests
before they queue. With two nodes in a region, a node must also run below half its capacity to survive the other's failure.

## Scaling

Separate VMs, with three nodes, a store and a generator per region, simulated round trips and `--store-max-concurrency 128`. Each node was offered
1/24 of the peak for 20 s, so this shows the cost per node and not the maximum throughput. Latencies are p50 / p99 in ms.

| Nodes | Reads/s | Writes/s | Cores per node | Wake | Local read | Commit | Failed |
|---|---|---|---|---|---|---|---|
| 3 | 177 k | 4,710 | 2.9 | 141 / 587 | 5 / 77 | 70 / 218 | 0 |
| 6 | 342 k | 9,298 | 4.1 | 377 / 12,885 | 15 / 12,616 | 141 / 18,790 | 103,348 |
| 12 | 735 k | 19,698 | 3.8 | 180 / 2,919 | 12 / 8,389 | 98 / 1,913 | 5,969 |
| 24 | 1,438 k | 38,772 | 4.4 | 315 / 13,019 | 27 / 11,677 | 153 / 14,361 | 169,623 |

Three nodes are one region, so they have no remote reads. The lower store concurrency did not prevent overload. No answer was wrong. At 24 nodes,
61,812 writes went unverified, because four regions were stopped for the next size during the read-back.

## Sleeping databases

Three idle nodes of two threads on one machine, restarted after `peak --steps import,fork --databases N`, over 30 s. Requests are for
all three. "Collecting" sets `--collection-pass-interval 1s`, so that garbage collection runs throughout.

| Databases | State | RSS per node | CPU per node | GET/s | PUT/s | LIST/s |
|---|---|---|---|---|---|---|
| 100 | Idle | 18.1 MiB | 1.3% | 34.5 | 6.6 | 0.3 |
| 400,000 | Idle | 18.0 MiB | 1.1% | 33.6 | 6.6 | 0.3 |
| 100 | Collecting | 18.8 MiB | 1.5% | 58.2 | 6.8 | 11.8 |
| 400,000 | Collecting | 21.1 MiB | 1.5% | 63.3 | 6.4 | 7.6 |

Collection is paced, so the duration of a pass grows with the fleet and its request rate does not.

## The second and third runs

The rig and workload are the same, with 10 reads per request. The only setting was `--idle-timeout 10s`. Generators set `tcp_tw_reuse=1`: in a smaller
trial one spent 77% of its CPU in the kernel, probably searching for ports. Two regions on 4 nodes also carried 3 reads per request for 30 s without a
failure, at 3.5 to 3.8 cores per node and with the tunnels at 74 to 90% of a core. So one read per request is beyond this rig.

| | Second, `901472d` | Third, `225feb1` |
|---|---|---|
| Wakes/min, reads/s and writes/s served | 23,738; 1,442 k; 38,779 | 24,379; 1,464 k; 39,253 |
| Wakes, read requests and writes that failed | 4.9%, 3.6%, 2.8% | 2.4%, 2.2%, 1.7% |
| Wake, p50 / p99 / p99.9 in ms | 187 / 11,543 / 13,422 | 178 / 11,274 / 13,153 |
| Local read | 7.9 / 11,006 / 12,751 | 8.3 / 10,469 / 12,616 |
| Commit | 92 / 11,543 / 20,938 | 90 / 11,140 / 19,864 |
| Wrong answers | 0 in 117 M requests | 0 in 117 M requests |
| Acknowledged writes, all read back | 23,883,552 | 24,210,042 |
| Writes with an unknown outcome; wakes without a store request | 55,094; 3 | 60,239; 5 |
| History checker beside it | 0 violations in 653,051 | 0 violations in 638,327 |
| Mean cores per node; largest RSS | 3.0 to 4.0; 17.7 GiB | 2.9 to 4.1; 17.8 GiB |
| Cache hits; remote reads served by replicas | 97.0%; 82.5% | 97.1%; 84.1% |
| PUT/s, mean and highest window; GET/s; cost | 3,085, 3,290; 31,410; $101/h | 3,120, 3,313; 32,397; $103/h |

The second run had failures in every window. One node lost 36% of its CPU time to its host, and it refused 28,000 wakes that its idle neighbour could have
taken. That defect was fixed. **That VM and a store VM with 35% steal were also replaced**, so the difference between the runs is not the fix's gain alone.

The third run by period, as p50 / p99 / p99.9 in ms:

| Seconds | Event | Reads/s | Wake | Local read | Commit | Recovery p50 / p99, s |
|---|---|---|---|---|---|---|
| 0 to 80 | None, and no failure | 1,484 k | 151 / 1,040 / 1,946 | 6.9 / 122 / 646 | 79 / 241 / 499 | |
| 80 to 240 | Nodes overload without a fault | 1,472 k | 180 / 11,543 / 13,690 | 7.7 / 10,335 / 12,616 | 88 / 11,543 / 20,401 | 8 / 40 |
| 240 to 300 | tokyo-2 killed for 30 s | 1,421 k | 189 / 12,348 / 15,435 | 8.7 / 11,274 / 13,153 | 92 / 12,616 / 20,670 | 16 / 55 |
| 360 to 420 | sao-paulo-2 paused for 30 s | 1,413 k | 185 / 12,348 / 14,898 | 9.6 / 11,677 / 13,153 | 95 / 14,093 / 24,964 | 11 / 62 |
| 480 to 540 | sydney cut off for 30 s | 1,413 k | 187 / 11,140 / 13,153 | 9.3 / 10,737 / 12,214 | 95 / 11,140 / 37,044 | 2 / 67 |

- Even the first 80 s miss the wake and commit targets: W1 to W5 had a p99 of 747, 478, 940, 1,493 and 789 ms. The rig's least round trip is 3 ms, its
  tunnels used 60 to 85% of a core, and the stores lost up to 21% of their CPU time to their hosts. How much of the gap is the rig's was not separated.
- **sydney-1 overloaded by itself at about 85 s**, and the cause is unknown. It reached its connection limit, `accept` failed twice, and at 144 s it was
  fenced. It rejoined without a restart. frankfurt-2 also handed off databases, and both singapore nodes refused wakes for a slow store. Caches were still
  growing then, and first use of memory had cost 17 to 20% of a node's CPU in other profiles, but no profile of this event exists.
- F1 is missed. A survivor cannot carry both nodes' load here, and its health checks flapped, which the recovery figures also count. [takeover.md](takeover.md)
  isolates one kill. About 25 s after the kill ended, 35 s after the pause and 40 s after the partition, failures had fallen below 1% of the requests.

### Scaling

Independent clusters ran side by side for 30 s, each node with 1/24 of the peak. The last row is the first 80 s above. Latencies are p50 / p99 in ms.
No operation failed, and every write was read back.

| Nodes | Regions | Reads/s | Writes/s | Cores per node | Wake | Local read | Commit | PUT/s |
|---|---|---|---|---|---|---|---|---|
| 3 | 1 | 186 k | 4,975 | 3.1 | 212 / 2,550 | 4.7 / 157 | 82 / 721 | 389 |
| 6 | 3 | 363 k | 9,700 | 3.2 | 174 / 1,946 | 6.7 / 121 | 81 / 315 | 779 |
| 12 | 6 | 751 k | 20,029 | 3.3 | 151 / 2,416 | 6.6 / 348 | 80 / 562 | 1,551 |
| 24 | 12 | 1,484 k | 39,631 | 3.4 over the run | 151 / 1,040 | 6.9 / 122 | 79 / 241 | 3,120 over the run |

### Membership

Idle one-thread nodes in 12 regions without delays, on 7 VMs with one `standard` store, over 20 s.

| Nodes | Per node: CPU | RSS | Peer connections | Fleet: PUT/s | GET/s | LIST/s |
|---|---|---|---|---|---|---|
| 24 | 3.0% | 22 MiB | 92 | 52 | 298 | 1.3 |
| 200 | 3.9% | 29 MiB | 466 | 441 | 2,255 | 5.7 |

Store requests per node are constant; nearly all GETs are of the log. Peer connections grow with the cluster. Among 200 nodes, another region saw a
killed node as down after 1.75 s and a paused one after 1.84 s.

## The fourth and fifth runs

Both are of `dc5270f`, with the same workload and faults. The stores now had 8 cores and kept their files on tmpfs, because a 4-core store on disk had limited a
[smaller trial](takeover.md#a-second-pass-on-that-rig). We expected under 1% of the operations to fail, which would make the overall p99 meaningful. **That was wrong in both runs.**

| | Fourth | Fifth |
|---|---|---|
| Wakes/min, reads/s and writes/s served | 24,121; 1,456 k; 38,944 | 24,171; 1,454 k; 39,043 |
| Wrong answers | 0 in 118 M requests | 0 in 118 M requests |
| Acknowledged writes; of those, not read back | 24,171,667; 0 | 24,262,394; **262,523**, see below |
| Writes with an unknown outcome; wakes without a store request | 35,109; 8 | 167,081; 4 |
| History checker beside it | 0 violations in 671,615 | **14 of `progress`** in 555,148, see below |
| Mean cores per node; largest RSS | 1.9 to 3.8; 8.0 GiB | 1.4 to 4.0; 10.4 GiB |
| Cache hits; remote reads served by replicas | 97.2%; 83.2% | 97.3%; 84.5% |
| PUT/s, mean and highest window; GET/s; cost | 3,332, 3,616; 35,309; $111/h | 3,308, 3,429; 37,873; $114/h |

| Run | Seconds | Event | Reads/s | Wake | Local read | Commit | Failed | Recovery p50 / p99, s |
|---|---|---|---|---|---|---|---|---|
| Fourth | 0 to 240 | None | 1,490 k | 127 / 5,570 / 11,140 | 6.0 / 161 / 7,650 | 69 / 470 / 7,583 | 0.03% | |
| | 240 to 300 | Kill | 1,477 k | 136 / 11,543 / 13,153 | 6.7 / 11,006 / 12,885 | 71 / 11,274 / 18,790 | 3.2% | 11 / 42 |
| | 360 to 420 | Pause | 1,372 k | 138 / 11,677 / 18,522 | 6.2 / 11,274 / 13,153 | 71 / 16,375 / 25,501 | 6.5% | 8 / 68 |
| | 480 to 540 | Partition | 1,415 k | 130 / 11,543 / 13,153 | 5.8 / 11,140 / 13,019 | 69 / 12,751 / 20,670 | 5.9% | |
| | 0 to 600 | | 1,456 k | 131 / 11,140 / 13,019 | 6.1 / 10,872 / 12,885 | 70 / 11,140 / 20,133 | 2.6% | 4 / 66 |
| Fifth | 0 to 240 | None | 1,501 k | 120 / 872 / 2,416 | 5.8 / 103 / 1,762 | 68 / 214 / 923 | 0.006% | |
| | 240 to 300 | Kill, without a restart | 1,423 k | 133 / 11,945 / 13,556 | 6.7 / 11,274 / 13,153 | 72 / 12,348 / 19,596 | 5.6% | 17 / 83 |
| | 360 to 420 | Pause | 1,431 k | 136 / 11,811 / 13,153 | 6.9 / 10,872 / 12,616 | 73 / 11,409 / 30,333 | 4.0% | 4 / 25 |
| | 480 to 540 | Partition | 1,397 k | 134 / 12,214 / 13,824 | 5.6 / 11,409 / 13,153 | 71 / 12,751 / 45,097 | 7.1% | 20 / 84 |
| | 0 to 600 | | 1,454 k | 126 / 11,409 / 13,153 | 6.0 / 10,737 / 12,885 | 70 / 11,274 / 18,254 | 2.9% | 9 / 84 |

Before its faults, the fifth run's W1 to W5 had a p99 of 596, 319, 973, 1,594 and 696 ms.

- **In the fourth run, sao-paulo's store was the limit.** Its VM lost 1.1 cores to its host and retransmitted the most packets. A node received about 45 MB/s from it, where the
  average node used 67. The region refused requests before any fault, and its backlog from the pause lasted for 3 minutes after the pause ended. tokyo's failures ended
  within 20 s of its node's restart. sydney, whose store had the next highest steal, also refused requests for a while before its partition. Both store VMs were replaced for the fifth run.
- **In the fifth run, tokyo-2's VM was lost** after its process was killed and before the restart, for an unknown reason. tokyo-1 carried the region alone for the last 6 minutes. It was
  overloaded for over 5 of them, with 13,000 connections and 2,000 to 8,000 refusals a second, and caught up only at the end. Its health checks flapped, which the recovery figures count.
  So on this rig one node can barely carry a region, and cannot also drain a backlog.
- **That run's checks are incomplete.** The read-back of 2,560 databases sent its sleep request to the lost VM, so 1.1% of the writes went unverified. All the others were present, including the
  rest of tokyo's after the VM was replaced. Twelve `progress` violations are the lost node not answering. The other two concern one database, whose final export was requested from that node. It passed `verify`
  afterwards, but its final contents were not compared with the history. No other guarantee was violated.
- One region alone on five such VMs, at `dfe0b7d`, had a wake p99 of 302 to 348 ms and commits of 60 / 120 ms before its faults. Its kill and pause took 14.6 and 9.5 s at p99, and no operation
  failed after the node returned. That run has no remote reads, and fewer of our own VMs to share hosts with.

Open: a survivor at its capacity spends CPU on connections and retries that it then refuses. A load balancer that bounds connections per node should help, and was not tried.
