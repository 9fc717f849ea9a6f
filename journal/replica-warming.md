# When a replica fetches the pages of a read that it has forwarded

## Problem

A replica forwards a read whose pages it lacks, and then runs it again in the background to fetch them. At [the whole peak](whole-peak-on-disks.md) that made about three quarters of all GETs, each from another region.
A replica lives for 18 s there, and a tenth of its reads have uniformly random keys of a 2 GB database. Those pages are never read again.

## Options

| Option | For | Against |
|---|---|---|
| Fetch at the first miss (before) | A key is forwarded once. | Each cold read is paid for twice: on the primary, and with GETs between regions. |
| Never fetch | No GETs | A replica would serve only what its packs and the log have. |
| Fetch when the same statement and arguments miss again | Simple | Different rows of one page, or a statement with a timestamp, would never warm it. Not built. |
| **Fetch when the same page is missed again** | Follows the unit that is cached | A key of the working set is forwarded twice. |

The first attempt now requests nothing, and the node records its first missing page in a table of 262,144 fingerprints (512 KiB). If the page is already there, the whole read runs again and fetches all its pages.
A database of up to 128 MiB, or one whose bucket is in the replica's region, is still warmed at the first miss. That is the allowance of [the price of a transfer](whole-peak-on-disks.md#the-price-of-a-transfer), and a hot database's replicas must take its load quickly.

## Result

Two regions of one node on one machine, 3% of their peak for 40 s, forks of `shop` at 2 GB, one run each. The machine was loaded, and the first run had failed requests, so only the counts are compared.

| Code | GETs of layers per second | Their KB/s | Remote reads that a replica served |
|---|---|---|---|
| 77d28cda | 203 | 1,544 | 88.4% |
| With the second miss | 9.6 | 68 | 86.4% |

## What it costs

Misses also justify the copy of a whole layer to the disk, and only fetched ones count. A large database that is read at random in another region therefore gets its copy later: up to 2.5 times at 2 GB, and more for larger ones. That is computed, not measured.

## What remained

The whole peak still made 12,532 GETs of layers a second. About 1,800 were those of [a replaced disk](replaced-disk.md). To attribute the rest, a patched node logged each forward and each warming with its program and first missing page.

Two regions of two nodes on one machine, forks of 2 GB, one wake a second with the peak's 200 reads/s for each database, and half of all reads from the other region. About 70 replicas ran in each run of 70 s.

| Requests of warmings, without hedges | `uuid` | `chat` |
|---|---|---|
| For programs that missed only once | 2,009 | 1,112 |
| Of these, after a repeated miss of an *interior* page | 1,655 | 856 |
| For programs that missed again | 17,632 | 2,011 |

**The guess that most of them serve no repeated read was wrong.** The working set of `uuid` does not fit in its pack, and each of its lookups lacks about four pages. Three things were waste:

1. Hundreds of keys share an interior page, so its second miss says nothing about the read. Only that page is now fetched, unless the same program has missed before. The tree pack's outline tells such a page.
2. Outlines make runahead guess several pages to save a round. A warming now does without them.
3. A replica's first 2 s counted as a wake, so its packs and warmings were hedged at once, though no client waits for them. They now get the late hedges.

| Code | `uuid`: GETs of layers/s | Their MB/s; the packs' | Served by replicas | `chat`: the same | | |
|---|---|---|---|---|---|---|
| Before; three runs of `uuid` | 434 to 448 | 3.4; 4.2 | 75.0 to 75.4% | 62 | 0.75; 3.2 | 85.7% |
| 1 and 2, and the packs' hedges | 422 | 3.2; 3.4 | 74.8% | | | |
| And the warmings' hedges | **342** | 2.6; 3.5 | 74.7% | **43** | 0.34; 2.7 | 85.6% |

So the GETs fall by 23% and 31%, for up to half a point of the hit rate. In simulated time, 270 lookups under a few interior pages took 77 GETs before and 37 after the first two changes, and 20 repeated ones 63 and 60.
So the second change gains little by itself. The third took 92 blocks from 165 GETs to 107.

A program with a new argument each time is forwarded twice for each interior page that it lacks. What is left serves reads that repeat, and the packs are now over half of the bytes.
A third miss as the threshold was not tried.
