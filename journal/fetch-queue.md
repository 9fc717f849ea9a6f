# The fetch queue, and the cost of a miss

## Problem

A detector of sequential misses, a fiber that raced each read against the wake packs, a timer for abandoning slow prefetches, a poll for packs and several limits on a round
each decided by themselves what to fetch. None bounded a database's bytes, and the detector worked on page numbers, which say little about the next page of a B-tree.

Real processes below ran on 8-core VMs with profile `s3`: 4 cores for the node, 3 for the store and 1 for the generator. Each row is one run, and the same local SQLite work varied
by up to 60% between runs, so trust counts before times.

## Design

- **One queue per database** turns a list of pages into ranges by physical adjacency, and starts them in read order. At most 48 MiB are in flight, and at most a sixteenth of the cache
  is fetched ahead of the reader. Transfers have a lane of their own.
- **Completion is an event.** A reader subscribes to its fetch and to the packs. A query that finds a prefetch of lower priority sends its own GET at once, and either one completes it.
- **Read-ahead has no state.** The caller counts its unpredicted misses, and the window within the missed tree is quadratic in that count. Doubling would fetch an estimated 190 MB for a walk of 20 pointers.
- **A limit of 512 requests in flight** added up to 3 rounds to statements that read thousands of scattered pages. It is 4,096, and the store's scheduler does the rest.

## Roofline of a miss

One request and response of 8 KB over TLS needs 3 system calls and about 20 µs, and decoding one page takes 8. A connection ends after 100 requests, so each GET also carries 25 µs of a handshake.
With 1.1 GETs that is an estimated 60 µs. `bench/run misses --rate 10000`:

| Build | CPU µs per miss | GETs | Bytes | Peak RSS MiB |
|---|---|---|---|---|
| New layers and queue | 265 | 1.32 | 9,855 | 4,953 |
| Also transient blocks, later hedges and smaller SQLite caches | 226 | 1.09 | 8,132 | 2,777 |

**P1's 100 µs is missed.** A profile of that run is flat: the kernel has 29% of the busy samples, TLS 14%, zstd 5%, and no function of the product over 1.4%.

## Memory is the most expensive byte

These VMs return free memory to their host. Touching it again costs 2.3 to 4.3 ms per MB, against 0.8 while the host still has it. In the first case the kernel's clearing of pages was 41% of a `shop` storm's
CPU time, and `helpdesk` collapsed. Which case a run gets is not controllable, so the gains below are stated in memory.

| Change | Without | With |
|---|---|---|
| Beyond 64 MiB/s of growth, a new pack takes the memory of one that is unused for 0.5 s. Peak RSS of 2,500 `shop` wakes at 208/s | 4,388 MiB | 2,917 MiB |
| A scanned page is cached only at its second read, and scans are hedged late. A table of 494 MB, 207 MB compressed | 359 MB fetched, 4.2 s of CPU, 2.4 s | 225 MB, 2.9 s, 1.6 s |
| An outline's estimate fetches only pages of its own tree. GETs of a list at 20 GB | 77 | 43 |
| Gaps of up to 128 KiB in wide rounds. An UPDATE of 19 MB of scattered pages | 2,134 GETs, 58 MB | 874 GETs, 159 MB |

The last gained no time, so the limit is 64 KiB. A database whose packs were recycled fetches them again at its next miss, and then keeps them. That costs it up to one round, only while wakes outnumber sleeps.

The scan reaches 300 MB/s, not 1 GB/s. Local SQLite needs a third of its time for the query alone.

Not measured by themselves: evicting the block of a single miss before the cache grows, answering for a page in flight without locating it, and fetching 32 missing indexes together.

## Wakes

208 wakes/s on 4 cores is the target's load per core. Cells are p99 as a multiple of the roofline's; the target is 1.15. CPU, GETs and MB leave out the sleep.

| Database | Wakes/s | W1 | W2 | W3 | W4 | W5 | All, p99 ms | CPU ms | GETs | MB |
|---|---|---|---|---|---|---|---|---|---|---|
| `shop` | 208 | 0.85 | 0.77 | 1.06 | 0.87 | 0.93 | 359 | 9.5 | 30 | 2.5 |
| `shop`, `hedge_large_gets_early = false` | 208 | 0.85 | 0.91 | 1.04 | 0.88 | 1.01 | 365 | 8.4 | 29 | 1.5 |
| `shop` | 70 | 0.81 | 0.69 | 1.00 | 0.78 | 1.04 | 361 | 11.3 | 31 | 2.6 |
| `shop`, 20 GB | 70 | 1.01 | 0.82 | 1.30 | 1.05 | 1.05 | 429 | 19.1 | 36 | 4.1 |
| `shop`, 20 GB | 208 | 2.62 | 4.14 | 2.34 | 1.65 | 1.98 | 696 | 15.8 | 28 | 3.9 |
| `shop` after 60 s of 5,000 writes/s | 70 | 0.94 | 0.90 | 1.14 | 0.99 | 1.03 | 382 | 20.7 | 29 | 2.9 |
| `helpdesk` | 208 | 0.92 | 1.04 | 1.53 | 1.07 | 1.13 | 437 | 13.3 | 30 | 3.8 |
| `wide` | 208 | 1.53 | 1.54 | 2.00 | 1.59 | 1.77 | 522 | 14.8 | 32 | 3.5 |
| `documents` | 208 | 5.9 | 13.3 | 6.5 | 3.1 | 6.8 | 1,648 | 14.4 | 30 | 3.6 |
| `chat` | 208 | 6.5 | 11.7 | 5.2 | 3.0 | 5.5 | 1,623 | 17.7 | 39 | 3.6 |
| `uuid` | 104 | 1.65 | 1.73 | 1.90 | 1.49 | 1.28 | 736 | 28.1 | 63 | 5.2 |

The misses are CPU time: a core has 19 ms per wake, and latency rises from about 14. In `documents` and `chat`, 100 of 2,000 wakes were retried after a refusal.
P2 is missed. Packs are over 90% of the bytes, and early hedges transfer each 2.4 times.

**Not built:** moving exact interior levels and key orders into a third pack that only wide rounds fetch. It would shrink the first round of `shop` from 1.0 to an estimated 0.5 MB.
