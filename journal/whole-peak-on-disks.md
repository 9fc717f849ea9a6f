# The whole peak from disks: where the time goes

## Questions that need many machines

One machine of 32 cores carries one region, and its one virtual disk makes about 50,000 reads/s, which one region's cold reads already need.

1. Does the whole peak (X3) hold for 10 minutes with a lost disk, a pause and a failed store path, when 12 regions replicate to each other?
2. Where does the time of a typical wake and of the slowest 1% go at that size, and what do the machines do meanwhile?
3. After the first run: do fewer handshakes, fewer GETs by replicas and bounded extra work on a slow store end its collapse? Two regions did not show it, since it needs the connections of 12 regions' nodes on each store at the full rates. So this needs the same rig, once.
4. After the second run: do the fixes of 0.5.0 remove its tail, which came from single busy nodes, an empty disk and resignations without a fault? These need many unequal machines at the full rates.
   Twelve regions are first run at a twentieth of the load on 122 cores, because one machine that runs all 49 processes is itself the limit.

A VM's network carries about 30,000 requests/s, so 1.5 million reads/s need about 96 nodes and as many generators. The rig is first tried with two regions, the fewest that have remote reads.

## The third run

**No region collapsed and every write was read back, but the wake p99 of 579 ms misses both X3 and our minimum of 500.** It is one run of d5b1c91b with the binary of `make optimize`, on the second run's layout and other VMs.
The forks start on disk and share one copy there. Of 138 VMs for nodes, the six that were slowest in a loop of 2 s were left out. The faults came 100, 250 and 400 s after the ramp.

| | Limit or target | Second run, 814737e3 | Third run, d5b1c91b |
|---|---|---|---|
| Wake p50 / p99 | 21 / 56 to 116; p99 ≤ 200 | 50 / 713 | 46 / **579** |
| Wake p99 before the first fault | | 738 | 453 |
| Failed operations; wakes | < 0.01% | 0.25%; 149 | **0.18%**; 41 of 250,580 |
| Busy cores of wakedb; µs per read | ≤ 192; 66 | 348; 232 | **311**; 208 |
| Commit p50 / p99 | 55 / 130 | 70 / 772 | **67 / 390** |
| Read p50 / p99 | | 10 / 4,899 | 10 / 3,825 |
| GETs/s; of layers | | 17,751; 12,532 | 14,863; 9,632 |
| Disk reads/s of a node | | 7,300 | 5,900 |
| Writes not read back | 0 | 19,669 | 0 of 24,823,271, after 12 repeated read-backs |
| Time to create the forks | | 4.6 minutes, with other generator settings | 1.3 to 2.6 minutes per region |

**This run does not separate the changes' gains, nor them from the VMs' differences.** Their own measurements are in the entries on [capacity](region-capacity.md), [sparse tenants](sparse-tenants.md), [the replaced disk](replaced-disk.md),
[second nodes](wakes-on-second-node.md), [replicas](replica-feedback.md), [the store's recovery](store-recovery.md) and [false takeovers](false-takeovers.md).
None of 955 million requests had a wrong answer, and the history checker found no violation in 518,023 operations. 3,852 writes had an unknown outcome. 59 wakes reported no store request, which we did not examine.

| Wakes, mean ms by cause | Latency | Generator | Network, retries | Open | Pages | CPU | Commit | Other in the node | Retried |
|---|---|---|---|---|---|---|---|---|---|
| **Limit,** p50; p99 | 21; 56 to 116 | | | | | | | | |
| p45 to p55 | 46 | 1 | 11 | 1 | 5 | 2 | 2 | 24 | 0% |
| Up to p90 | 50 | 1 | 13 | 1 | 6 | 3 | 5 | 22 | 0% |
| p90 to p99 | 195 | 4 | 85 | 8 | 28 | 5 | 15 | 50 | 0% |
| p98.5 to p99.5 | 645 | 8 | 330 | 55 | 119 | 6 | 17 | 110 | 0% |
| Slowest 1% | 2,233 | 5 | 1,692 | 83 | 273 | 5 | 20 | 155 | 35% |

"Other" is mostly the GET that verifies the manifest, which is the limit. A typical wake is at 2.2 times the limit, and half of the excess is outside the node.

| What the machines did, in cores of 8 | wakedb, user | wakedb, kernel | Tunnel, of its 1 | Stolen | Idle | Disk reads/s; ms each | Retransmissions/s |
|---|---|---|---|---|---|---|---|
| Nodes: median | 1.64 | 0.69 | 0.77 | 0.24 | 3.6 | 5,900; 0.31 | 9 |
| Ninth decile of each column | 1.79 | 0.76 | 0.80 | 0.78 | 3.8 | 6,200; 0.44 | 53 |
| Maximum | 2.08 | 0.84 | 0.87 | 1.65 | 4.1 | 6,600; 0.72 | 149 |
| Stores: median | 0.56 | 0.59 | 0.50 | 0.29 | 5.5 | | 14 |

### Why the last were last

| Share of the slowest 1% | Cause | Evidence |
|---|---|---|
| 27% | A fault: the node that lost its disk, with 0.7% of the wakes | It missed its disk 4,558 times a second and read 2,869 times from peers, against 590 of 2,400 before. That took its tunnel to 81 to 91%. Every fork counts in full there, so its refill never ends. |
| 33% | Slower machines: the next nine nodes, with 6.5% of the wakes | They lost 0.8 to 1.7 cores to their hosts, and retransmitted 49 to 149 segments a second. They had 2.4 or more idle cores. |
| Not counted | Waiting for others: the kill | The wake p99 was 3.2 s in its 30 s, because [ten survivors each read the whole log](bugs/peak-702-each-survivor-reads-whole-log.md). |

### What stands in the way

1. **The rig is part of the limit.** Each node's tunnel is one thread at 77%, so a stall of its vCPU queues all of that node's traffic. Half of the time at p99 is in the network, and the nodes refused only 3 wakes for lack of CPU.
   We cannot say what the p99 would be on a real network. Fewer reads per node would need more VMs than we had.
2. **Passing wakes to a second node cannot help there.** It passed 2,267 wakes. The nodes' workers were mostly idle, and a client's request still crosses the slow tunnel first.
3. **Eight nodes resigned 16 times without an injected fault,** 14 times for slow links to their peers. Seven of them lost 0.6 cores or more to their hosts, so those links probably were slow. One resigned four times in a minute.
4. **99% of the failures are local reads.** In the logged samples they were never sent, but waited 10 s for their database's connection pool in the generator, which has room for a mean latency of 60 ms.
5. **CPU time is three times the budget.** [The profile is flat](region-capacity.md).

The shedder counted 102,000 attempts during the load. The second run's 3.4 million included its set-up and read-back, so the two are not comparable.

### The rehearsals

| Rig, with all three faults | Code | Load | Wake p50 / p99 | Failed | What it showed |
|---|---|---|---|---|---|
| 36 nodes and 12 stores on one machine, at a load average of 55 from other work; 20 MB files | c6889ed0 | 0.01 | 180 / 1,426 | 7.7% | Only that the scripts work. An injected 503 could keep a node from starting. |
| 36 nodes of 2 cores on separate VMs; 200 MB files | 7942cfad | 0.05 | 50 / 436 | 0.057% | Stable, with no violation in 168,293 operations. [Pins were dropped](bugs/peak-701-pins-are-dropped-while-bucket-is-paced.md) in three regions. |

On the second rig, all twelve stores were then paused for 5 s. The wake p99 was normal from 5 s after the pause, but reads of busy databases failed until 20 s after it, so **X6 was missed.** That code lacks the changes to [the store's recovery](store-recovery.md).

## The second run

**The whole peak now holds its rates through its faults, and X3 is still missed.** On 814737e3, 132 nodes served 400,000 databases for 10 minutes, and no region collapsed.
It is one run, on other VMs of the same kind as the first. The forks start on disk and share one copy there. The node binary is that of `make optimize`.

| | Target | First run, 6f7c8565 | Second run, 814737e3 |
|---|---|---|---|
| Wakes a minute; reads/s; writes/s | 25,000; 1.5 million; 40,000 | 17,498; 1,000,588; 28,207 | 25,008; 1,498,713; 40,045 |
| Wake p50 / p99 | p99 ≤ 200 | 180 / 12,616 | 50 / **713** |
| Failed operations | < 0.01% | 32.8% | **0.25%**; 149 of 250,228 wakes |
| Busy cores of wakedb | ≤ 192 | 352 | **348** |
| Commit p50 / p99 | 55 / 130 | 168 / 21,206 | **70 / 772** |
| Read p50 / p99 | | 38 / 12,482 | 10 / 4,899 |
| Handshakes/s of a store | | 2,000 to 2,500 | 70 to 360, in samples of 5 s |
| Connections of a store | | 12,000 to 18,000 | 3,500 at the median, 7,000 at most |
| Tunnel of a store, in cores of 1 | | 0.71 to 0.98 | 0.56 on average |
| GETs/s; of layers | | 41,449; 31,934 | 17,751; 12,532 |

The changes between the runs are [shared connections and load shedding](store-overload.md), [the second miss](replica-warming.md), [code layout](read-accounting.md) and the pacing of fills. **This run does not separate their gains.**
No store saturated in it, so it does not show that a saturated one would recover.

None of 957 million requests had a wrong answer. The [history checker](../docs/history-checker.md) found no violation in 591,386 operations through the three faults.
Of 24,861,141 acknowledged writes, all but 19,669 were read back and present. The read-back, which wakes databases as fast as it can, timed out or was refused for their 82 databases, so **those writes are unchecked.**

| Wakes, mean ms by cause | Latency | Generator | Network, retries | Open | Pages | CPU | Commit | Other in the node | Retried |
|---|---|---|---|---|---|---|---|---|---|
| **Limit,** p50; p99 | 21; 56 to 116 | | | | | | | | |
| p45 to p55 | 50 | 2 | 11 | 1 | 6 | 3 | 3 | 24 | 0% |
| p90 to p99 | 248 | 8 | 97 | 9 | 33 | 6 | 17 | 78 | 0% |
| p98.5 to p99.5 | 779 | 5 | 244 | 55 | 100 | 6 | 48 | 321 | 0% |
| Slowest 1% | 2,738 | 4 | 1,801 | 114 | 417 | 5 | 43 | 354 | 31% |

"Other" includes the GET that verifies the manifest, about 20 ms. A node with 11,400 reads/s used 1.8 cores in wakedb's code, 0.8 in its system calls and 0.8 in the tunnel, and had 3.2 of 8 idle.
It made 7,300 disk reads a second, of 0.3 ms each.

### What remains

1. **Single overloaded nodes make the tail, not the faults.** The wake p99 was 738 before the first fault, and 352 to 2,030 in windows of 10 s. In those 120 s, eight nodes had 54% of the slowest 1%, with 6% of the wakes.
   Five sixths of such a wake were spent in "network" and "other", which include the run queues. The hosts took 0.08 cores from the median VM, 0.6 from the ninth decile, and 3.1 from the worst.
   A database with up to 8,600 reads/s also lands on one node for 18 s. We did not separate these two causes. Wakes still go to the node that has their disk, however busy it is.
2. **97% of the failures are local reads.** In the logged samples, they were mostly never sent: they waited 10 s for their database's connection pool, which has room for a mean latency of 60 ms.
3. **The node that lost its disk had 38% of the slowest 1%,** with 0.7% of the wakes. It missed its disk 2,400 times a second, and read only 590 times a second from peers, on average over the run. Why its second copies served so little is unknown.
4. **Seven nodes resigned without an injected fault,** during the load or the read-back. The one whose host took 3.1 cores did so seven times, and served a fifth of a node's wakes. In all, 6,387 writes had an unknown outcome.
   A failed node's databases wrote again after 2.8 s at the median, and 12 s at p99.
5. **The shedder was active on stores that were not saturated:** it counted 3.4 million attempts, including the set-up and the read-back. It may take a slow VM's or a busy node's delay for the bucket's.
   Reads that it refused and packs that it did not write were logged about 1,700 times until the last 40 s of the load, and 65,000 times from then to the end of the read-back.
6. **The CPU is at 232 µs per read,** all other work included, against a budget of 66. [Disk reads take over a third](read-accounting.md).

The forks took 4.6 minutes, at 1,450 a second. Of 138 VMs for nodes, the six that were slowest in a loop of 2 s were left out.

## The first run

**X3 was missed by far.** The whole peak's rates were offered for 10 minutes, and two thirds were served. Four regions of twelve collapsed in the first minute, before any fault, and never recovered.
No answer of 950 million requests was wrong. The largest share that held is two regions, a sixth of the peak, and it also misses the latency target.

The limit of a wake from disk is one hedged store request: 20 / 56 ms (p50 / p99) for a read, and 35 / 116 for the tenth that write ([how that is counted](one-round-wake.md#the-claims-tail)).
The limit of the CPU is the budget of 8.3 cores per region, or 66 µs per read with all other work included.

| Wakes, mean ms by cause | Latency | Generator | Network, retries | Open | Pages | CPU | Commit | Other in the node | Retried |
|---|---|---|---|---|---|---|---|---|---|
| **Limit,** p50; p99 | 21; 56 to 116 | | | | | | | | |
| **Whole peak,** p45 to p55 | 184 | 3 | 44 | 9 | 26 | 5 | 15 | 81 | 0% |
| Up to p90 | 2,628 | 2 | 2,448 | 17 | 20 | 3 | 22 | 117 | 25% |
| Slowest 1% | 13,740 | 1 | 12,875 | 48 | 59 | 0 | 546 | 212 | 96% |
| **Its eight surviving regions,** p45 to p55 | 88 | 2 | 18 | 3 | 13 | 4 | 8 | 41 | 0% |
| Up to p90 | 110 | 2 | 24 | 5 | 15 | 4 | 8 | 52 | 0% |
| Slowest 1% | 6,891 | 1 | 5,347 | 220 | 537 | 3 | 202 | 580 | 90% |
| **Two regions,** 60 s before their faults, p45 to p55 | 58 | 5 | 13 | 2 | 7 | 4 | 4 | 24 | 0% |
| Up to p90 | 64 | 6 | 17 | 1 | 9 | 4 | 5 | 22 | 0% |
| Slowest 1% | 1,105 | 12 | 191 | 8 | 689 | 17 | 9 | 178 | 0% |

These are the `Server-Timing` headers of every wake. "Other" is the wait for the GET that verifies the cached manifest, and run queues. We did not separate the two.
A failed wake counts with the time at which its client stopped, about 10 to 13 s. The wake p50 / p99 was 180 / 12,616, 88 / 3,557 and 58 / 780.

| What the machines did, in cores of 8 | wakedb, user | wakedb, kernel | Tunnel | Rest of the VM | Stolen | Idle | Disk reads/s; busy |
|---|---|---|---|---|---|---|---|
| A node of a surviving region, about 11,000 reads/s | 2.4 | 0.9 | 0.8 | 1.3 | 0.2 | 2.4 | 7,100; 38% |
| A node of three of the collapsed regions | 0.7 | 0.5 | 0.7 | 1.0 | 0.3 | 4.9 | 200; 2% |
| The store of a surviving region | 3.0 | 1.0 | 0.8 | 1.0 | 0.1 | 2.1 | |
| The store of those collapsed regions | 1.8 | 0.5 | **0.98** | 1.2 | 0.1 | 3.4 | |

The counters are the kernel's, sampled every 10 s. The tunnel is one thread, and "rest" is mostly its other half. In a profile of one node in the two-region run, wakedb's time was 68% computing,
14% sockets, 7% disk submission, 8% interrupts and 3% other system calls. That is about 300 µs per read, 4.5 times the budget. [The same mix](peak-reads.md) takes 115 to 157 µs on one machine's loopback.

### Why the last were last

| Run | The slowest 1% | Evidence |
|---|---|---|
| Whole peak | Waiting for a collapsed region's store | The four regions have 99.7% of the failed wakes. Their nodes were 60% idle. |
| Surviving regions | A fault: the lost disk | Region r4 has over 60% of them, and its emptied node 27%, with 1% of all wakes. That region's p99 was 10.3 s, and its store came close to collapse. |
| The same | Unexplained, without a fault | r8 has about 20%, and a p99 of 6.1 s. Its store retransmitted 590 segments a second, against 40 to 280 in the calmer regions. The other six have 579 to 1,829 ms. |
| Two regions | An empty disk, 62%, and a slower machine, 38% | One node had lost its disk in an earlier run. Another lost 3.3 of 8 cores to its host. The other 22 nodes had none of the slowest 1%. |

## What stood in the way

1. **Connections grow with nodes × workers × regions.** Each worker has a pool for each bucket, keeps spares for its recent peak, and replaces them after 4 s idle.
   A healthy store got 2,000 to 2,500 TLS handshakes a second for about 5,000 requests, and held 12,000 to 18,000 connections. A node opened 260 a second, against 9 at half the load in two regions.
   This took each store's tunnel to 71 to 87% of its one core. Amazon S3 has no such tunnel, but the nodes pay for the handshakes too. [Workers now share their idle connections](store-overload.md).
2. **Overload feeds itself.** Once a tunnel saturates, attempts time out, which closes their connections and discards their bytes. Leases lapse, nodes take each other over and read logs, and replicas restart and fetch packs again.
   A collapsed store still made 900 to 2,600 handshakes a second and sent 70 to 190 MB/s, with about 2,500 retransmissions a second, and completed 30 to 130 PUTs a second instead of 950.
   The fleet fetched 381 packs of each kind a second, where 83 replicas a second should start. The counters are measured, and the chain of causes is inferred from them and from one node's log.
3. **A replica fetches every page of a read that it has forwarded,** from another region, though a cold read rarely repeats. That is about three quarters of all GETs, and what keeps those pools in use.
   It now does so [at a page's second miss](replica-warming.md).
4. **A lost disk is refilled at the full write rate,** 107 MB/s per node, which slows the store and peers that its own misses need. Here every fork is pinned and counts in full, so the refill never ends.
   The [pacing of fills](disk-cache.md) landed after these runs.
5. **Nothing moves work away from a slow machine** that still answers its health checks.

## Earlier runs

Each is a single run on AMD EPYC VMs whose speeds differ up to twofold, with `tcp_congestion_control=cubic`, a `tcp_rmem` of 4 MiB and no slow start after idle. The forks start on disk, and share one physical copy there.
The first five rows are two regions 40 ms apart. None had a wrong answer, and each of them read back every acknowledged write.

| Code | Nodes × cores | Load | Seconds | Wake p50 / p99 | Failed | Store bytes out, MB/s | What it showed |
|---|---|---|---|---|---|---|---|
| 1b5a944d | 16 × 4 | 1 | 60 | 159 / 10,469 | 60% | 783 | The tunnel and its kernel threads take 1.2 of 4 cores. |
| 1b5a944d | 16 × 4 | 0.5 | 60 | 132 / 3,959 | 9.2% | 966 | Replicas copy whole layers between regions. |
| With the price of a transfer | 16 × 4 | 0.5 | 60 | 79 / 1,015 | 1.5% | 74 | That change's own gain |
| The same | 24 × 8 | 1 | 180, three faults | 245 / 4,765 | 0.95% | 220 | Stores of 4 cores on disks took over 1 s per PUT. The history checker found no violation in 141,847 operations. |
| The same, stores of 8 cores in memory | 24 × 8 | 1 | 90, a kill and a store path | 63 / 1,577 | 0.064% | 290 | Writes resumed after 3.5 s at the median, and 8.1 s at most. |
| 6f7c8565, 12 regions | 131 × 8 | 1 | 600, three faults | 180 / 12,616 | 33% | 1,060 | Above |

That last run had 84 generators of 4 cores, and left out the 6 of 138 VMs with the most stolen time. One node did not start. It differs from X3 in three ways:

- **It had 263,000 databases,** as many as wake in it. The catalog's store made only 1,100 forks a second, with 4,000 handshakes a second, and at a concurrency of 10,000 the forks timed out.
- **The history checker did not run:** it could not create its database in a collapsed region.
- **Only 6.3 of 17.8 million acknowledged writes were read back,** since a patched generator stopped that after 50 s. None of those was missing. Each error was a timeout or an overloaded store.

### The price of a transfer

A layer was copied once its misses had cost as many GETs as the copy, one per 4 MiB. From another region those 4 MiB also cost $0.00008, as much as 128 misses with their bytes.
So each replica that lived for 18 s began to copy its 2 GB database: 43 to 60 MB/s per node, which filled the disks in minutes. For the whole peak that would be $300 to $400 an hour of transfer.
No run on one region could show it. The price now includes the transfer beyond a database's first 128 MiB, so that a small one still becomes local within seconds.

### Wrong guesses

- We sized the rig from 128 µs per read on loopback. These VMs need twice that, and as much again for the tunnel.
- We expected two regions to prove the rig. They have the same load per node and per store, but a sixth of the connections per store, and that decided the result.
- One run was lost because its forks had not been created. It showed that each request for a missing database costs about two GETs: 57,000 a second.
