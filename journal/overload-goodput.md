# Goodput above capacity, and recovery from a burst

## Problem

Earlier runs suggested that a node's goodput collapses above its capacity, and X2 had a goodput of 74 to 85% against a target of 85. X6 requires normal service within 10 s after five times the load for 3 s.

## Measurements

`bench/run overload --seed 1` on `shop` at 2 GB, with a node on 2 cores of a VM whose compilers took about a tenth of them. Each row is one run. Goodput is relative to the mean of the capacities before and after, which differed by up to 34%.
All rows but the first have [sparse tenants](sparse-tenants.md).

| Load | Goodput: all; reads, commits, wakes | Failed | Busy cores | p99 from 5 s afterwards, relative to normal: reads, commits, wakes |
|---|---|---|---|---|
| 3 times the capacity for 30 s, c6889ed0 | 94%; 0.90, 2.3, 2.7 | 0 | 1.96 | 1.00, 0.94, 0.90 |
| The same | **83%**; 0.80, 2.1, 2.9 | 0 | 1.99 | 1.22, 1.01, 1.07 |
| The same with a cache of 48 MiB instead of 768 | 92%; 0.92, 1.0, 3.5 | 0 | 1.83 | 0.15, 0.80, 0.79 |
| From half of the capacity to 2.5 times it for 3 s (`--factor 2.5 --seconds 3`) | 69%; 0.66, 1.6, 2.6 | 0 | 1.92 | **0.90, 1.02, 0.89** |

Refusals are not counted as failed. The first two rows served 20,769 and 21,615 requests/s, so their ratios differ only by the capacity that was measured.

## Findings

- **X6's burst is met on one node.** In the first 5 s after it, nothing was refused, and the read p99 was 1.7 times normal.
- **X2's missing reads are not wasted work.** The cores stay busy, and refusals, which precede any execution, were 6 to 8% of the requests at about half the cost of a warm read.
  The rest pays for twice the commits and three times the wakes, which cost far more than a read and which the weights prefer. X2 counts each request as 1.
  Equal proportions would raise the figure by refusing wakes, so we changed nothing. **X2 stays at its limit, and one of two runs misses it.**
- **A small cache lowers the capacity by half, without a collapse** for lookups and commits. That run's normal phase was already overloaded, so its last ratios understate the delay.
- **Wakes above capacity** are refused before their first GET, and the node keeps [serving at its capacity](wake-overload.md). A wake then takes 12.4 to 13.5 ms on small nodes, against 15 to 17 with headroom.
  A spike of wakes drains only at the spare capacity, so **X6 is missed for the applications' storm.**

## Not measured

Sorts and scans with a working set of 50 times the cache, of which [7 of 3,298 once succeeded](leads-memory.md), and the node that reached its connection limit in [the first full peak](full-peak.md). A saturated store has [its own entry](store-overload.md).
