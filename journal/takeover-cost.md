# A takeover at the cost of a wake

[takeover.md](takeover.md) has the design of release 0.1.0, which this replaces in part. The target is a recovery p99 of 2 s after a kill and 4 s after a pause.

## Roofline

On `s3`, with free CPU:

| Step | Kill, s | Pause, s |
|---|---|---|
| Verdict, then the manifest and the heartbeat. The search for the stream's end overlaps them. | 0.2 | 2.05 |
| The slowest of 64 seals | 0.13 | 0.13 |
| Lease (T4) | 1.1 | 1.1 |
| Claim and first commit, p99 | 0.2 | 0.2 |
| Total | 1.63 | 3.48 |

Everything else must fit into the lease wait: about 1,000 GETs for the scan, and one wake per busy database.

## Rig

Each run is on one 8-core EPYC VM. Two nodes share 5 cores, and the store and the generator share 3. The load is `peak` as of release 0.1.0 (forks of the
2 GB `shop`, 64 keys each, 10 reads per request) at **half a region's share**: 62,500 reads/s, 1,667 writes/s and 17 wakes/s. About 160 busy databases move.
A whole share overloads this rig before any fault. Three VMs were used, which differ in speed, and each figure is one run. Other changes (layer format 2, the
scheduler, connection pools) were made between the rows, so only the phase timings isolate a change.

## What a takeover cost

`failover --measure-cost`, per database, for about 500 databases with 40 to 60 MB of tails. All databases are written at once, so the wake rows include a burst's handshakes.

| Version | | CPU, ms | GETs | PUTs | GET kB | PUT kB | p99, s |
|---|---|---|---|---|---|---|---|
| 0.1.0 | takeover | 86.8 | 33.2 | 2.75 | 1,431 | 111 | 28.1 |
| | wake | 21.4 | 8.2 | 1.41 | 1,087 | 23 | 4.0 |
| Just before this work | takeover | 87.9 | 35.5 | 2.74 | 1,550 | 126 | 27.6 |
| | wake | 18.9 | 6.3 | 1.39 | 845 | 23 | 4.7 |
| Inherited tail, seals first, warm pools | takeover | 16.1 | 9.2 | 2.28 | 1,088 | 74 | 3.4 |
| | wake | 13.6 | 12.9 | 1.20 | 1,632 | 23 | 2.0 |
| With layer format 2 and the weighted scheduler | takeover | 19.9 | 10.6 | 2.43 | 1,227 | 46 | 3.3 |
| | wake | 12.3 | 6.9 | 1.22 | 1,039 | 7 | 2.1 |

The largest gap was the flush: a layer needs the base of every changed page. The options for keeping the tail as deltas were:

| Option | Why not |
|---|---|
| Leave it in the old stream, and chain the manifests | A resumed owner trims the records of an ended epoch (G1), and each further failure lengthens the chain. |
| Append it to the new owner's stream | Tens of MB ahead of every tenant's commits, and C4 relies on an abandoned claim having no record. |
| Put it into the manifest | The upload would follow the lease wait, and every router would read it. |
| **One object that the claim names** | It costs one PUT. Named like a layer, it needs no new rule for collection or purging. |

The base pages are not saved, only deferred: the first ordinary flush reads those that no query has read, at flush priority. The table does not include that.

## Time, change by change

| Change | Its own effect | Kill p50 / p99, s |
|---|---|---|
| 0.1.0 (pause: 5.6 / 28.7) | | 10.7 / 15.0 |
| Inherited tail; T4 counts from the seals; a refused reconnect is reported at once | The lease wait overlaps a scan of 1.2 s. | 3.5 / 3.8, 3.2 / 3.5, 3.7 / 4.1 |
| Deferred memory teardown | Kill to suspicion: 235 to 360 ms before, 10 to 27 ms after. Failed operations fell from 240–400 to 35–50. | |
| Scan from the suspicion, on all workers; the tail's upload overlaps the first queries | **No gain, or a loss.** | 4.1 / 4.8, 3.3 / 3.7, 3.3 / 3.5, 7.0 / 8.0 |
| 64 GETs in flight instead of 256 | | 4.2 / 4.4 |
| Rejected: packs wait for the scan | The CPU idles, and then saturates. | 2.9 / 4.6, 3.7 / 4.3 |
| 96 in flight; no second lookahead; fast large transfers grow the congestion window | Scan's end to T3: 230–260 ms before, 25–100 ms after | 2.1 / 2.3, 2.1 / 2.3, 5.0 / 5.9 |
| The same with X25519 instead of the VMs' P-384 | Handshakes no longer saturate the store's cores. | 1.85 / 2.06, 1.80 / 1.95 |
| Seals use the query connections; with the weighted scheduler | The first queries wait for the CPU, and the window collapses again. | 2.9 / 4.0, 2.6 / 3.8, 4.2 / 5.5 |
| The same, repeated (pause p99: 4.6, 4.0, 4.6; a whole share: 26.3 after a kill, against 65.0 for 0.1.0) | | 2.8 / 3.6, 2.4 / 3.4, 4.2 / 5.6 |
| Until the claim, a database's reads run one at a time (pause: 4.5 / 6.2, one run) | 2.95 / 3.6 without and 1.9 / 3.1 with it, for one binary on one VM. Before the scheduler, a limit of two gained nothing. | 2.1 / 3.1, 2.1 / 2.7, 1.9 / 3.1 |

**Both targets are missed, and a takeover still costs 1.2 to 2 times a wake** in CPU, requests and downloaded bytes. The seals are written after 0.35 to 0.55 s. The slowest
databases then wait about 1 s longer than the median, and the cause is unknown. An attempt timeout of the tail's upload or of the claim would fit.
The generator also retransmitted SYNs, and the node refused 190 to 380 queries for lack of CPU. The last row's slow pause is unexplained too.

- **"At once" was not at once.** Linux frees a killed process's memory before it closes its files: 0.36 s for 1.8 GB, so seconds for a full cache. A child
  that shares the address space and holds no socket moves the teardown after the close.
- **A closed connection shortens only the verdict.** It could be a firewall, so the seals and the whole lease wait remain.
- **The congestion window was the hidden limit.** The scan's burst opened hundreds of connections, their handshakes slowed the store, and the window fell to 2 to 5 MB.
  Wake packs then filled it. They were too large to count as samples, so it stayed there for 1.6 s, at 300 requests/s with idle cores. It now grows again,
  but it still collapses in some runs. One cause is that a slot of 100 kB is charged 16 kB, because its size is unknown.

`takeover.pml` checks the earlier start of T4, and `ownership.pml` the inherited tail. Each new rule's removal violates an assertion.

## A node that returns

New wakes go to it at once, which is gradual by itself. Databases that never sleep used to stay until the survivor passed 80%, and then moved 64 at a time. They
now return at up to 16 a second while the nodes differ by more than 20 points. This is tested in the simulation; its effect on latency was not measured.
