# Page loads on a saturated node: sparse tenants

## Problem

At a whole region's load on 16 cores, all of the slowest 1% of wakes were page loads that had been refused and retried, and the wake p99 was 5.6 s.
In [the whole peak](whole-peak-on-disks.md), "other in the node" and "network, retries" were five sixths of a slow wake on an overloaded node.

## Cause

**An equal share is too small for a page load.** Only its first query runs as a wake. The other four are reads, and a worker divides its time equally between the databases with waiting reads.
With 600 of them, a round of 50 µs each takes 30 ms. A cold query uses 2 to 10 ms, which its database repays over 40 to 200 rounds before its next request starts. That request's timeout is 1 s.
After the refusal and the client's delay of 1 s, it queues behind its own application's later traffic.

A first write had a second cause. Once busy databases had overloaded the class of writes, every write was refused after 40 ms.

## Options

| Option | Assessment |
|---|---|
| Keep a database's requests in the class of wakes for 2 s | Not built. Its whole traffic would get the wakes' share, and pace the admission of real wakes. It does nothing for a page load on a quiet database that is awake. |
| Let an idle lane save credit on each worker | Not built. A busy database reaches every worker. With 35 wakes/s, 16 workers and 30 ms of credit, the credit alone is 17 cores. |
| Least attained service on each worker | Not built. For the same reason, new busy databases saturate all levels below 28 ms, which a page load reaches. |
| **Count each database's requests once for the node, and start those within a small burst first** | Below. It is the sparse-flow rule of FQ-CoDel, with a burst instead of one packet. |

## Design

`SparseTenantFilter` is a leaky bucket per database: 32 requests, and 4 more per second. Requests beyond the burst count too, so a busy database never gets a priority.
The buckets are a count-min sketch of 512 KiB that all workers share. A full bucket is only read, so a hot database's workers do not contend for it.
It replaces the rule that put a database's first request on each worker at the front.

| Attempt to exploit it | Bound |
|---|---|
| More connections | The burst is per node. |
| A flood behind one sparse request | The first request beyond the burst moves the database's whole lane to the back. |
| Expensive requests | 4 per second, and each leaves its class after 8 ms. |
| Many databases | While others wait, sparse ones get half of the class's time. |
| A transaction that keeps computing, to use up that half | Only the first 10 ms after an admission count towards it. |

Sparse and other requests have separate lists for their refusals, so each kind gets the shorter wait only after its own overload.

## Measurements

`SIZE=200MB NODES=1 THREADS=2 bench/run peak --cached --databases 1200 --wakes-per-minute 1000 --reads 22000 --writes 500 --seconds 30 --ramp-seconds 20 --seed 1 --allow-failures`, with the node on 2 cores.
That is about twice its capacity, with 450 to 650 awake databases, as on X1's workers. Each column is one run with 511 wakes, on a machine whose compilers took about a quarter of those cores. Times are ms.

| | c6889ed0 | Sparse requests first | And their own list for refusals |
|---|---|---|---|
| Wake p50 / p99 | 52 / 11,006 | 55 / 407 | **50 / 365** |
| Page load, p50 / maximum | 7,583 / 12,080 | 197 / 470 | 187 / 495 |
| First write, maximum | 7,046 | 2,349 | 390 |
| Wakes' retries; failures | 144; 12 | 5; 0 | **0; 0** |
| "Other in the node", mean of p90 to p99 | 1,489 | 75 | 58 |
| Reads/s served | 10,002 | 10,763 | 9,805 |
| Busy databases' commits: p99; failed | 6,845; 22 | 8,187; 62 | 5,771; 5 |

The last two rows are within the noise: the other databases lose nothing measurable.

## What remains

The median wake still takes 50 ms on a saturated node, against 25 on an idle one. Its pages take 24 ms: each dependent disk read waits for the worker's next poll and for the end of the reads' turn, up to 1 ms each.
The 15 ms of "other" at the median are the rest of the GET that verifies the manifest, which a linearizable answer needs.
