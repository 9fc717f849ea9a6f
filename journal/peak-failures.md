# One region's peak with a kill and a pause

## Problem

X3 had never run with [the workload that misses the cache](peak-workload.md). On one VM, writes resumed after 3.1 s and 6.2 s, and the cause of the slowest second was unknown
([takeover-cost.md](takeover-cost.md)).

## Rig

Six nodes of 4 cores, two generators of 4 and a store of 8, each on its own AMD EPYC VM. `LOAD=0.15` is 18,750 reads/s, 500 writes/s and 5.2 wakes/s, at one read per request.
**The store's VM sets that load:** its single-threaded network tunnel is 75% busy with 11,000 GETs/s, while the nodes use about 6.5 of their 24 cores. The tunnel and the VM's other system
processes take another 0.7 cores on each node. Unless stated, each figure is one run of 1 to 3 minutes, and others changed the code between the runs.

## The wake p99: whose share

| Step | p50 / p99, ms | W1's p99 |
|---|---|---|
| Roofline of this mix | 75 / 483 | |
| Wakes alone, on loopback (`9191dbd`) | 115 / 579 | 197 |
| Wakes alone, on the rig (`f2cb8e4`) | 161 / 654 | 449 |
| The same with other TCP settings | 138 / 604 | 281 |
| With the load and a kill | 147 / 730 | 361 |
| With hedges by round width, a kill and a pause (`c6fb182`) | 149 / 730 | 403 |
| For 10 minutes, with paced DELETEs (`fbd34de`) | 138 / 705 | 336 |
| For comparison, `6e4964c` with the VMs' TCP settings and one generator | 185 / 864 | 436 |

**We expected the faults to decide the p99, and they do not.** At `c6fb182`, 3 of the 44 wakes of 500 ms or more waited for a failed or returning node. 31 were page loads of `uuid` and `chat`, which are 4% of the wakes,
so the p99 is about their p75. They need 11 and 14 dependent rounds in five requests, several of them 20 GETs wide, and the roofline counts each round as one GET.
The target is 1.035 times the roofline. Meeting it needs fewer dependent rounds, and so a layout or pack that has a row beside the index entry that leads to it.

- **TCP.** The VMs use BBR, a 128 KiB receive buffer and 60 KB packets, and the tunnel drops bursts: the store had 7,400 retransmission timeouts in 25 minutes. All later runs set
  `tcp_congestion_control=cubic`, a default `tcp_rmem` of 4 MiB and `tcp_slow_start_after_idle=0`, and run our processes at nice 5. The three were not measured separately.
- **Steal.** In one run two nodes lost 38% and 23% of their time to their hosts, and the history checker shared the only generator's VM. A warm read's median was 13 ms, and the wake p99 1,426. Both VMs were replaced.
- **Wrong guess: the connection pool.** 2% of the store requests waited 48 ms for a connection, so we suspected that spare connections expire together. Keeping them changed nothing
  (178 waits against 37 in 60,000). A time series showed 260 waits every 5 s: the log's DELETEs, 64 at a time on the log writer's connections. They now run about 6 at a time, and 0.2% of the requests wait, for 14 ms.
- **A suspect gets no wakes.** Placement skipped a paused node only after the verdict, so a sleeping database waited for up to 2 s behind a node that did not own it. It now skips it after 0.2 to 0.5 s of silence. The manifest decides
  ownership, so a false suspicion costs only forwarding. At this load that is about one wake per pause, so only the simulation shows it. What a client sends to the paused node itself still waits.

## Takeover

Seconds until each busy database acknowledged a write: the median and the slowest of 9 to 25.

| Change | Scan, s | Log GETs per survivor | Kill | Pause |
|---|---|---|---|---|
| `6e4964c` | 1.0–1.6 | 1,600 | 1.93 / 2.87 | 3.51 / 3.76 |
| Summary slots; the end of the stream from a hint (on the VMs with steal) | 0.8–1.5 | 750 | 1.77 / 2.93, 1.66 / 2.08 | 3.53 / 3.87 |
| No lookahead after a confirmed hint | 0.3–0.8, 1.0–3.0 | 460 | 1.73 / 1.87, 1.94 / **3.78** | 3.62 / 3.75 |
| The same at `LOAD=0.08` | 0.4–0.7 | 330 | 1.65 / 1.87, 1.70 / 1.90 | 3.42 / 3.51 |
| At 0.15 with the TCP settings | 0.4–0.8 | 320 | 1.67 / 1.75, 1.70 / 1.80 | 3.56 / 3.75 |

The roofline is 1.63 and 3.48 s. The GET counts include the collector's reads of dead streams.

**The unknown second was the scan.** Every survivor reads the whole stream, which took longer than the lease wait that should hide it, and five scans at once doubled the store's load.

| Option | Why not |
|---|---|
| Every 16th slot repeats its 15 predecessors (A6) | The start of the repeated range would fall. Damage reports and F4 rely on that it never does. |
| Every slot repeats its group so far | About 60% more log bytes for groups of 8, and only half as many GETs |
| A summary object beside the slots | Another PUT, and another kind of object for trimming, purging and an older release to miss |
| One survivor scans for all | A new peer protocol on the recovery path. Not tried. |
| **Copies of the confirmed segments in a trailer** | A copy is only a cached read, an older release ignores it, and a lost slot often has a second source. It costs about 40% more log bytes (3.6 to 5.2 MB/s), and no request. |

A copy omits the repeated records, so only slots below the watermark may be copied: otherwise it could hide the only stored copy of an acknowledged record. `takeover.pml` checks that rule.
Segments above 32 KiB are not copied, so a node with more than about 750 of these commits a second gains little.

**The seals waited 0.22 s for the search for the stream's end,** which took four rounds. Probes now carry the writer's next slot, and the search takes one. The hint also replaces the 320 GETs that look for segments behind lost slots.

The 3.78 s was probably a stalled GET: the link was congested, and a hedge that the limits refuse was never tried again. The requests of a takeover now retry it.

**Not built: a limit on concurrent takeovers.** A survivor takes 2 to 8 databases here, so this rig cannot show a gain. The two 10 s windows in which a node returned had a warm read p99 of 29 and 46 ms, against 16 to 37 without any event.

## Commits

A commit that waits for no page takes 53.5 / 108 ms, which meets C1. Two thirds do wait, for 1.8 rounds, because three schemas insert a random key into an index. All commits take 86 / 264.

With the writes alone (333/s on one local node), a commit cost 2.7 ms at `6e4964c`, wakes and sleeps included. Encoding it was 2% of the profile, confirming it 2%, and zstd for the log, the flush and the packs at most 10%.
The rest is the miss: passes, GETs and sockets. 183 flushes made 7 GETs, and no database was awake long enough to compact. So the commit path was left as it is.

| Option | Commit p50 / p99 | Cost |
|---|---|---|
| As it is | 76.5 / 218 | |
| Hedge a write's misses at once (`steady_get_hedge_quantiles = [0, 0.9]`) | 72.4 / 180 | 57% more GETs and 9% more CPU, and C1 is still missed |
| Fetch a leaf's siblings with it, for the split | Not built | Key order holds only within a 64 MiB layer, so siblings would cost two more GETs for every leaf, to save a round for a quarter of them. |

## Replica lag (R2)

Timestamps at six points showed that the publisher started 7.5 ms after a confirmation at p99, and that no other step took more than 5. Started commits may run 20 ms ahead of their share, and did so even ahead of the class that
sends them to replicas. They no longer do, and that step takes 4.3 ms. In alternating runs on one VM, the lag's p99 above RTT / 2 was 11.2 and 10.7 ms before, and 9.4 and 6.5 after.

## Rehearsals and final runs

The final runs are [below](#final-runs-of-020). These are the other long or large ones. None had a wrong answer or lost a write.

| Build | Run | Wake | Commit | Other results |
|---|---|---|---|---|
| `fbd34de` | 10 minutes with both faults | 138 / 705 | 84 / 245 | The slowest database resumed after 1.79 and 3.66 s. 18 operations failed. |
| `fbd34de` | 3 nodes for 60 s | 143 / 856 | 81 / 231 | 157 wakes |
| `c6fb182` | A partition among 3 regions of 2 nodes, with 200 MB databases at `LOAD=0.04` | 105 / 528 | 67 / 187 | 23,470 remote reads failed, and nothing else. |
| The final source | 18 nodes for 60 s | 172 / **3,288** | 95 / 1,007 | One store VM lost 29% of its time to its host, and all 49 wakes above 1.2 s were in its region. It was replaced before the final runs. |

Unexplained: the one database that took 2.13 s after a kill in the second final run, although every scan had ended 0.4 s before the lease. The server's timing accounts for 1.17 s of it.
Also open: when a partition ends, local reads have a p99 of 449 ms for one window, probably from the waiting clients and restarting replicas.

## Final runs of 0.2.0

**The whole peak was not run. At 15% of one region's load, which is 1.25% of it, the wake p99 misses X3.** These are all three 10-minute runs of commit `1615a32`, with default settings and `idle_timeout = 10s`:
[`LOAD=0.15 FAULTS="kill:1:230 pause:3:430" bench/peak-host`](../docs/benchmarks-peak.md#separate-machines). That is 33,333 databases of 2 GB, 5.2 wakes/s, 18,750 reads/s at one per request, and 500 writes/s, with a kill and a pause of 30 s each.

Six nodes of 4 cores, two generators and the store each had an AMD EPYC VM with [changed TCP settings](peak-failures.md). The network of the store's VM limits the load: it was about 75% busy.
In the first run, that VM also lost 11% of its time to its host. Latencies are p50 / p99 in ms.

| Id | Measure | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| X3 | About 3,150 wakes; their roofline is 75 / 483 | p99 ≤ 500 | 161 / **763** | 129 / **629** | 127 / **604** |
| X3 | Failed operations, of 12 million | < 6,000 | 31 | 16 | 33 |
| F1 | Slowest of 17 to 19 databases to write again after the kill, s | p99 ≤ 2 | 1.78 | **2.13** | 1.91 |
| F1 | Slowest of 9 to 22 after the pause, s | p99 ≤ 4 | 3.67 | 3.47 | 3.73 |
| C1 | All commits | 55 / 130 | **94 / 285** | **81 / 237** | **79 / 237** |
| C1 | The 37% that waited for no page | 55 / 130 | **58** / 113 | 51 / 99 | 51 / 98 |
| | Reads of the working set | | 3.4 / 52 | 2.7 / 22 | 2.6 / 24 |
| | Cold reads | | 68 / 281 | 58 / 245 | 57 / 247 |
| | Cores that the nodes used, of 24 | | 6.4 | 6.0 | 6.2 |
| | Acknowledged writes, all read back | | 319,911 | 308,647 | 310,086 |

No answer was wrong, and the [history checker](../docs/history-checker.md) beside each run found no violation in about 260,000 operations. The faults do not decide the wake p99: it was 612 to 847 before them.
Page loads of `uuid` and `chat`, with 11 and 14 dependent rounds, were 66 to 96% of the wakes above 500 ms. A survivor took over only a few databases; at a full load it would take several times as many.

### Scaling

Each node gets the same load, so this shows the cost per node and not the maximum throughput. Each row is 2 minutes without faults, and no operation failed. The second is the start of the three runs above.

| Nodes | Regions | Reads/s | Cores per node | Wake | Commit | PUTs/s |
|---|---|---|---|---|---|---|
| 3 | 1 | 9,968 | 0.93 | 131 / 621 | 86 / 237 | 190 |
| 6 | 1 | 19,170–19,977 | 1.03–1.07 | 128–149 / 596–780 | 79–87 / 233–268 | 394–402 |
| 12 | 2 | 36,601 | 1.03 | 129 / 596 | 80 / 231 | 728 |
| 18 | 3 | 57,422 | 1.11 | 132 / 688 | 83 / 239 | 1,160 |

**C3 is extrapolated, and missed with more than 28 nodes.** A busy node makes up to 73 PUTs/s for its log and heartbeat, and an awake period makes 4.6. The whole peak therefore needs 1,900 PUTs/s plus 73 per node:
4,500 with three nodes per region, against the target of 4,000.

### A partition

The run with 18 nodes continued with one region and its bucket cut off from the others for 30 s. Only reads from other regions failed: 88,099, or 0.72% of the run's operations.
No wake, write or local read failed, no database was taken over, every write was read back, and the history checker found no violation.
In the 10 s in which the partition ended, the local reads' p99 was 449 ms. Afterwards all latencies were normal.
