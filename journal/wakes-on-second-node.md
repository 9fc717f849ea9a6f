# Wakes on the second copy's node

## Problem

At [the whole peak](whole-peak-on-disks.md), eight slow or overloaded nodes had 54% of the slowest 1% of the wakes. A node [already declined wakes](skew.md#placement) after 3 s above 80%. That had four defects:

1. **A slow VM never reached 80%.** With `CONFIG_PARAVIRT_TIME_ACCOUNTING`, a thread's running time omits what the hypervisor steals. A saturated node that loses 3.1 of 8 cores shows 61%, plus its waits in the run queue. That is inferred: we cannot inject stolen time.
2. It passed all wakes or none, and one second below 80% restarted the 3 s. A wake's load lasts 18 s, so the node kept returning to saturation.
3. The target was random, so it usually lacked the database, and read it from the overloaded node's disk.
4. The first node read the manifest and dropped its cached one, and the target read it again. A first write took three serial requests instead of one.

## Design

| Question | Choice | Rejected, by reasoning alone |
|---|---|---|
| Utilization | The larger of the kernel's count and the time outside idle polls | Adding the stolen time of `/proc/stat`: a kernel without that option would count it twice. |
| Where to? | The second node in rendezvous order, which has the second copy. Each peer is second for an equal share, so there is no herd. From 3 s above 80%, the first in that order that has room. | The least loaded node: all overloaded nodes choose the same, and it lacks the data. |
| How many? | A share that grows over 20 points of the least of three margins: above 60%, above the second node by 20 points, and the second node below 70% | A lower threshold for all wakes: it overshoots. |
| Evidence that it sleeps | The cached manifest, which the target takes by its lookup of the peers and verifies (C7). A wrong guess costs a redirect. | |

Passing every wake lowers a node's load by at most about 2 points a second, so the share changes by about a tenth per second, against a delay of 1 to 2 s. That loop does not oscillate.
A database returns only if its first node is 20 points *below* the second, so no move gives a reason for its reverse. A database with a retained claim stays, since it wakes without a request.

## Result

In simulated time, with 40 first writes on four nodes and requests of 100 ms (`PeerCache.ABusyNodePassesAShareOfItsWakesToTheirSecondCopies`):

| First node; second node | Before: on the second node; slowest | After |
|---|---|---|
| 55%; 0% | 0 | 0 |
| 70%; 55% | 0 | 0 |
| 70%; 20% | 0 | About half; under 150 ms |
| 100%; 20% | 13, and 27 on nodes without the data; 302 ms | 40; under 150 ms |

Three real nodes of one core each, with `shop` at 2 GB and 7 to 10 wakes/s for 60 s. Busy loops share the first node's core. Each row is one run on a shared machine, and a p99 of wakes rests on five of them.

| The first node gets | Code | Wake p50 / p99 | Read p99 | Failed | Its utilization, each 10 s | The others' |
|---|---|---|---|---|---|---|
| A third of a core | No balancing | 37 / 445 | 10,335 | 4,599 | 92 to 100% | 31 to 51% |
| | Before | 38 / 210 | 224 | 0 | 64 to 100% | 28 to 57% |
| | **After** | 30 / 208 | **50** | 0 | **71 to 89%** | 21 to 60% |
| The same, another seed | Before | 34 / 243 | 3,255 | 0 | 64 to 100% | 25 to 57% |
| | After, while a CI run loaded all cores | 40 / 298 | 4,429 | 5 | 85 to 100% | 57 to 100% |
| Half a core, at 1.4 times the load | Before | 30 / 143 | 28 | 0 | 51 to 90% | 27 to 69% |
| | After | 32 / 132 | 61 | 0 | 62 to 96% | 42 to 74% |

**A gain in the wakes' p99 is not shown.** One pair shows a steadier load and faster reads, one is confounded, and one is worse for reads while all three nodes were busier.

## What stands in the way

Clients still send every request to the first node, which forwards it. In the runs with a third of a core, moving two fifths of its disk reads saved it at most a quarter of its CPU time, and each passed wake still waits in its queues.
All of the slowest 1% stayed on that node. Where a node's network is its limit, forwarding adds to that. More would need clients that leave a slow node.
