# Peers' disks and second copies

## Problem

The [disk cache](disk-cache.md) helps only on the node that has the file. A hand-off, a join, a restart and a takeover each move databases to a node without it, and do so while the cluster is short of capacity.
Ownership must not depend on the disks, so the data has to follow, or be read where it is.

## Design

| Question | Choice | Rejected, by reasoning alone |
|---|---|---|
| Who has it? | A wake that is not local asks up to 4 nodes in rendezvous order, by name, while its manifest is in flight. It waits at most 15 ms, and ends the wait at the first complete copy. | Exchanged summaries: about 800 KB for each peer with 100,000 databases, and stale after a hand-off. A field in the manifest: it is known a round too late to skip the packs. |
| Reading | From a peer with 90% of the bytes, in the query's fiber and without wake packs, like the local disk. Partial layers go through the fetch queue, while under about 4 reads miss for each hit. | Always through the fetch queue: a clone for each miss, and the read-ahead that collapsed in the first prototype. |
| A slow peer | A timeout of 50 ms, after which that database skips it for 1 s. A mean of 25 ms takes it out for all databases. | A count of consecutive timeouts: it never skips a peer that answers in 40 ms, which is slower than the store when read serially. |
| Who makes a second copy? | Each node offers its local databases to their first two nodes, and the receiver's eviction policy decides. The same offer refills an emptied node and fills a new one. | A fixed share of each disk: it wastes free space, or takes too much of a full disk. |
| Its value | An eighth of the hits. The fraction is a guess, and was not tuned. | |
| Order during a restart | Nodes that are down keep their position. | Active nodes only: each restart would copy that node's databases to a third one. |
| Purges and `never` | The receiver reads the manifest before each fill, and an erasure cancels running fills. | Copying what the offer lists: an offer that crosses a purge would bring the data back. |

A pinned fork that shares its source's file is not copied to a node that lacks the source, since its offer counts only its header.

## Misses when nodes change

Three nodes, 60 databases of 8 MB with distinct random data, no working set packs, at d3b2a6c1. Each phase wakes every database once for 10 random rows, and checks the answer. The figures are GETs of layers per wake, from one run each.
The disks had room for everything, and the store had the `local` profile.

| | Steady | One node stopped | It has restarted | A fourth has joined | One is killed, and its disk lost | It returns empty |
|---|---|---|---|---|---|---|
| No cache | 9.8 | 9.7 | 9.8 | 9.9 | 9.8 | 9.9 |
| Own disk | 0 | 3.5 | 0 | 1.9 | 3.6 | 3.2 |
| And peers' disks | 0 | 3.3 | 0 | **0** | 4.2 | 3.2 |
| And second copies | 0 | **0** | 0 | 0 | **0** | **0** |

Reading from peers gains only where the old node still runs. Second copies gain the rest, for twice the space. With disks for a quarter of the data, only the hottest databases have one, and a restart does lose hits. That case was not measured.

## Latency

`bench/cache-tiers peer --previous-periods 100`: one node on 4 cores with an empty disk, and a draining peer that shares 3 cores with the store. The forks share one copy on the peer. Both use loopback and one virtual disk. AMD EPYC, profile `s3`, at 0569bafd and d3b2a6c1.

| Workload | Wakes/s | Other load on these cores | p50 / p99 ms | Node CPU ms per wake and sleep | Peer reads and peer CPU ms per wake | Store GETs per wake |
|---|---|---|---|---|---|---|
| `shop`, 2 GB | 208 | Little | **37 / 145** | 5.4 | 38, 3.0 | 2.4 |
| `shop`, 200 MB | 417 | A whole test suite | 52 / 241 | 4.3 | 20, 1.6 | 2.5 |
| The same, at 793c1f1d | 417 | Tests | 54 / 172 | 4.4 | 22, 1.5 | 2.7 |
| `uuid`, 200 MB, at 793c1f1d | 208 | Tests | 67 / 948; 59 / 214 in the first 5 s | 8.5 | 48, 2.8 | 4.3 |
| `uuid`, 200 MB | 208 | A whole test suite | 83 / 479 | 8.4 | 48, 2.9 | 3.2 |
| The same again | 208 | The same | 820 / 7,365 | 12.6 | 28, 2.0 | 13.8 |

The target is a p99 of 150 ms at 417 wakes/s on 8 cores. The first row meets it at half the rate on half the cores, in one run. The others do not, and cannot show whether they would on idle cores: without a cache, `uuid` took 209 / 1,653 under the same load.
The slowest wakes of the first row are page loads (74 / 189) and first writes (76 / 169). Both start only after the manifest's GET, because a new node has no [cached manifest](one-round-wake.md). The lookup [now returns the peer's](#a-peers-manifest).

The last row shows a cost of the 25 ms rule. The mean includes the reader's own wait for a CPU, so a starved node turns to the store, which takes more CPU, and does so without packs.
A read is now sent and timed by a fiber of the node's own class, which does not wait behind queries.

## A peer's manifest

From a peer's disk, `uuid` took 57 / 204 ms and 9.9 ms of CPU time. 25 ms of that was the manifest's GET, before which nothing ran. The node also wrote 765 KB per wake to its own disk.

- The lookup's reply now has the peer's cached manifest, and the wake starts on it if it arrives before the store's. Rule C7 already allowed a manifest of any age, so the protocol is the same.
- The peer drops the manifest that it hands out, as a node does at its own wake. So an outdated one wastes one wake, not each.
- A peer that has missed a purge could make the node copy that database. A wake that finds its manifest's database deleted now erases it from the node's caches.
- Blocks from a peer that has the whole database count as misses but are not written. The peer serves them as fast next time, and the copy that those misses earn would replace them.
- The benchmark reported that its wakes "were not cold". The server had counted a pass's reads of a disk as GETs, also in `Server-Timing`.

`uuid` at 2 GB then took 42 / 193 ms and 11.7 ms of CPU time, at 208 wakes/s on 4 cores (67f1ffa0, one run on a loaded machine). The node wrote 0.6 KB per wake, and the peer took 4.2 ms for a wake's 75 reads. It misses the target of 150 ms, which `shop` meets with 27 / 107 ms and 6.3 ms.
An earlier run, in which a read was still timed in the query's fiber, collapsed to a p99 of 6.5 s with 13 GETs more per wake. The machine was busier then, so that pair does not prove the cause.

## What the checks found

- A header that was loading while its file was erased restored the summary, and the next save wrote the header again. After `drop_cache` on 401 databases about 40 remained, and counted as returning, so a benchmark's first visits copied 600 MB.
- A damaged copy counted in `layer_errors_total`, which tells an operator that the store has lost data.
- With the block checksum removed from the reader, 10 of 600 seeds of the simulation fail.
