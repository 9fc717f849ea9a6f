# Page faults and the allocator

## Problem

Profiles of [the full peak](full-peak.md) showed up to 32% of a node's CPU in page faults. mimalloc 2.0.9 returns freed memory after 25 ms.
In `peak` on one node, 36% of the faults were in the buffers of GET responses, 13% in loading packs, 9% in building packs and 15% in SQLite.
On this VM that was only 3% of the CPU time of node and store. In a wake storm on a new node it is 17% even after this change, while the heap grows by gigabytes.

## Options

One run each. `peak` on one node of four threads, with 17 wakes/s, 20,000 reads/s, 600 writes/s and a 1 GiB cache:

| Configuration | Faults/s | User, system cores | RSS (MiB) | Store: faults/s, cores |
|---|---|---|---|---|
| Delay of 25 ms | 23,359 | 2.12, 0.45 | 1,708 | 10,869, 0.56 |
| **Delay of 2 s** | 7,766 | 2.10, 0.37 | 1,792 | 296, 0.52 |
| `MIMALLOC_LARGE_OS_PAGES=1` | 3,812 | 1.95, 0.48 | 1,891 | 9,577, 0.59 |
| Delay of 2 s and an arena with `MADV_HUGEPAGE` | 738 | 1.95, 0.46 | 1,932 | 189, 0.52 |

From this table we made huge pages the default, which was wrong. `wake-storm` at 200/s on two nodes of four threads:

| Configuration | W1 p50 / p99 (ms) | CPU ms per wake and sleep | CPU ms per previous period | Peak RSS (MiB) |
|---|---|---|---|---|
| Delay of 25 ms | 68 / 142 | 17.0 | 61.5 | 3,333, 3,760 |
| **Delay of 2 s** | 67 / 123 | 14.1 | 46.0 | 3,597, 3,727 |
| Delay of 2 s and huge pages | 84 / **311** | 20.1 | 52.6 | 3,864, 4,188 |

Touching 2 MiB of new memory takes 1.4 ms here with small pages, and 6.8 ms in one uninterruptible fault with a huge page. The likely cause, not
verified, is that the host takes back large free blocks of the guest, so a huge page also faults 512 times in the host.

## Decision

The delay is 2 s while RSS is at least 2 GiB below `memory_limit`, and 25 ms otherwise, because `mi_collect` does not shorten a pending delay.
With a limit of 3 GiB, one node at 420 wakes/s peaked at 2,199 MiB.

`huge_pages` is off. It uses its own arena, so that the advice can be withdrawn at 60% of the limit. It was not measured on a machine with preallocated memory.

## Prefaulting failed

On the survivor of a kill at the peak, page faults were 17% of the CPU time, because each wake or takeover used about 4 MB of new memory. A background thread that touched
heap memory ahead of its use, with huge pages, showed no gain in CPU time and added 5 GB of RSS. Running it at nice 19 changed nothing, and it was reverted. Using less new
memory works better: blocks are cached compressed, and sleeping databases give up their share of the cache first ([page-cache.md](page-cache.md)).
Touching the memory at the start, before any load, [did help](get-path.md#preallocation).

## CPU per GET

In a wake storm, GET attempts are 22% of a node's CPU time: 8% in `sendmsg`, which on loopback includes the receiver's TCP work, and 7% in `recvfrom`.
Signing and the scheduler together are about 1%, so neither was changed. `wakedb store` spends 29% in `sendmsg`, 20% in `epoll_wait`, 14% in `pread` and 4% in
`openat`. The larger gain was to send fewer bytes ([hedging.md](hedging.md)). Not tried: `sendfile` in the store, and discarding a losing hedge's body without buffering it.
