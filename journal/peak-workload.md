# The peak with cache misses

## Problem

[The first peak workload](full-peak.md) read 64 keys per database of one schema, and cost 69 µs of node CPU per read. X1 asks for 10% misses at 48 µs per read.

## Workload

[docs/benchmarks-peak.md](../docs/benchmarks-peak.md) defines it. Three choices decide its cost:

- **A miss is a read of a new key, chosen in advance.** Adjusting the keys until the node reports 10% would give a node that prefetches well a harder load.
  The node reported 10 to 11% misses for 10% cold reads, and 1.1% for 1%. For 50% it reported 37 to 40%, probably because the busiest databases cache much of their tables.
- **Cold reads have the same mix as warm ones.** A cold read needs 4.2 GETs and 2 rounds. With lookups alone it needs 2.2 GETs, and the node uses 20% less CPU.
- **`documents` is left out,** because its lookups return up to 70 KB and would measure the network.

## One node's capacity

**X1 is missed by a factor of about 8.** One region would need about 45 of these cores, extrapolated from a ninth of its load.

The node, the store and the generator each had a VM of 8 AMD EPYC cores. Each row is one run of 20 s after the ramp. Latencies are p50 / p99 in ms.
A run has only 42 to 95 wakes, so their p99 is the maximum. No answer was wrong, and every acknowledged write was read back.

| Version, `LOAD` | Reads/s | Node cores | Whole VM, and steal | Wake | Warm read | Cold read | Commit | Failed |
|---|---|---|---|---|---|---|---|---|
| 0.1.0, 0.08 | 7,500 | 3.8 | 4.7, 0.6 | 323 / 4,563 | 8 / 1,711 | 95 / 2,215 | 151 / 3,053 | 0 |
| 0.1.0, 0.11 | 10,800 | 4.9 | 5.9, 0.5 | 2,215 / 11,811 | 289 / 10,066 | 1,124 / 10,737 | 1,124 / 13,824 | 2,485 |
| `d379ea4`, 0.11 | 10,900 | 4.1 | 5.1, 0.6 | 357 / 1,812 | 11 / 92 | 102 / 470 | 149 / 612 | 0 |
| `d379ea4`, 0.15 | 15,300 | 5.4 | 6.7, 0.3 | 663 / 3,590 | 77 / 3,053 | 294 / 3,322 | 273 / 1,493 | 0 |

**The rig's share.** The store and the generator used at most 1.2 cores each. The VM's network tunnel and other system work took about 1 core, and the host up to 0.6.
With everything on one VM, 12,400 reads/s took 4.4 of 5 cores, with wakes of 111 / 713, warm reads of 2.7 / 108 and commits of 87 / 294. So the network
between the VMs about doubles the latency of store-bound operations, but the 350 to 380 µs per read are the node's.

C1 is missed at any load, because a commit of this workload first waits for 1.1 rounds of page misses.

## Where the CPU goes

| Work | Share at 12,400 reads/s |
|---|---|
| GETs, 0.54 per read: TLS 8, requests and the fetch queue 8, zstd 4 | 20% |
| Socket calls, for GETs and clients | 13% |
| Speculative passes on the host's side, half of which is copying checkpoints | 19% |
| SQLite, including speculation and compilation | 14% |
| Finding pages in the storage cache for SQLite | 7% |

The miss is the bottleneck. A warm point read alone costs 24 to 39 µs on these VMs. Even at P1's 100 µs per GET, this workload's GETs would take
54 µs per read, which is more than all of X1's budget. Meeting it needs fewer GETs per cold read, above all for interior pages, as well as checkpoints that
copy only what a pass changes. [What was tried](instance-size.md) gained about 15%.

## Variants

Node cores at 4,500 reads/s over loopback, with both versions running at once on the same 5 cores. Every database has its own token. The VMs' speed changes between
runs by more than the client variants differ, so compare only within a row. The new build is `364e961`, with an experiment on checkpoint buffers that had no effect.

| Clients | 0.1.0 | New | Cold reads' p99 in ms |
|---|---|---|---|
| 10% cold; two runs | 2.06, 1.98 | 1.59, 1.76 | 440, 604 against 224, 231 |
| The same at `4550d09` | 1.98 | 1.71 | 772 against 254 |
| 1% cold | 0.96 | 0.81 | 206 against 201 |
| The same at `4550d09` | 1.24 | 1.16 | 239 against 216 |
| 50% cold, at 1,570 reads/s | 1.47 | 1.01 | 482 against 187 |
| TLS | 1.76 | 1.34 | 277 against 203 |
| WebSocket | 1.95 | 1.61 | 638 against 231 |
| Two nodes, hashed and then round-robin | | 2.19, 2.17 | 250, 233 |

With 1% cold reads, a read still costs 180 to 260 µs. Wakes and the misses of commits remain.
