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
