# Deposing only nodes that have failed

## Problem

A false takeover loses no data, but it fails every open transaction of a node, and adds seals, scans and wakes to a store that is already slow.
Three causes were reproduced (`core-504`, `core-507`, `core-502`), and seven nodes resigned without a fault at [the whole peak](whole-peak-on-disks.md).
They share one mistake: a node took a symptom for another's fault, without evidence that it was free of the cause itself.

## A stop is not a verdict

One flag meant both "this heartbeat stands still" and "this node may be sealed". An observer ruled out an outage by its own heartbeats, which say nothing about another region's bucket or path.

| Option | Result |
|---|---|
| Revoke the region's stops when the local write resumes | Rejected by reasoning. An announcement can arrive just after that, and other regions would still seal a substitute or refuse reads. |
| Other regions never observe a node that answers | Rejected. A region whose nodes answer but cannot write would get no substitute, and its replicas would keep a dead channel. |
| Each remote observer also writes to the suspect's bucket | Rejected: 120 more writers on the bucket that is slow (computed for the peak). |
| Half of the region must witness a stop | Rejected. One working node could no longer take over from two without a store. |
| **Two flags: any node may see a stop, and only the node's region turns it into a failure** | Chosen (V1). It needs no new message: the receiver knows the sender's region. |

- **A region of two** needs no rule of its own: the peer is the witness.
- **A region of one, or one whose nodes all stop,** has no witness. A node that answers no probe fails as before, so F5 is unchanged. One that answers fails when a failover offer shows that its bucket accepts writes.
  That verdict holds only outside the region, or its first node to return would seal the others.
- A node outside the region can miss the announcement, or start later. So a failed node that still answers repeats the verdict in its messages.

Real processes, three nodes in the affected region, nine databases, profile `standard`. Each cell has the streams that were sealed in three faults. One run each, on a loaded machine.

| Fault of one bucket | Regions | Code | 1 to 3 s | 4 s | 5 s | 6 s | 8 s | 10 s |
|---|---|---|---|---|---|---|---|---|
| PUTs are dropped | 1 | Before, after | 0 | 0 | 0 | 0 | 0 | 0 |
| The same | 3 | Before | 0 | 2 | 4 | 1 | 4 | 3 |
| The same | 3 | After | 0 | 0 | 0 | 0 | 0 | 0 |
| PUTs wait, and are answered within 1 s of its end | 3 | Before | 0 | 1 | 0 | 1 | 0 | 0 |
| The same | 3 | After | 0 | 0 | 0 | 0 | 0 | 0 |
| All requests wait likewise | 3 | Before, after | 0 | 0 | 0 | 0 | 0 | 0 |

With dropped PUTs, 35 requests failed before and 18 after, against 16 to 18 in one region. Those are in the faults of 8 and 10 s.

**A wrong guess:** we expected any pause to show the loop. It needs GETs that work while PUTs do not, and heartbeats that return at different times.
A first measurement in the simulation released all requests at the same instant, and had no takeover in 320 pauses on the old rules.

### A bucket that loses most requests

With the two flags, a lucky node still deposed an unlucky one. So each late heartbeat of the observer now lengthens its wait for a node that answers, by 4 s or by the gap, and punctual ones shorten it.
Streams sealed in the simulation, with four nodes per region, 30 s of the fault, and 20 runs per cell, half of them with a loss of 60% and half with 85%:

| Lost requests | Further random delay of up to | Two flags | Plus 4 s per late heartbeat, up to 24 s | Or its gap, up to 32 s |
|---|---|---|---|---|
| Writes | 0 | 13 | 0 | 0 |
| Writes | 3 s | 2 | 0 | 0 |
| Writes | 8 s | 0 | 0 | 0 |
| All | 0 or 3 s | 0 | 0 | 0 |
| All | 8 s | 3 | 3 | **1** |

The last row's seals follow the recovery, probably because a lost request with a long timeout holds one node back. Losses of up to 30% had no seal even with the two flags alone.
The cost: within 16 s of such a fault, or for as long as every write is late, a node that answers but cannot write is replaced later, unless it resigns.

## A node that returns

Its peers' silence during its own outage is no evidence, so it no longer counts (V3). That alone only moves the seal: if the peer link returns over 2 s after the store, two nodes report each other, and the node id decided.
A report now says that it follows an outage. Giving such a node the lowest rank was rejected, because an isolated node would then depose a peer whose store had stalled once. Its probers count half instead.

A returning region cannot tell a substitute from the owner of a database that was moved to it, and any timeout would fail for a longer partition. So the claim names the region that it substitutes for.
Both fields need format level 5. Below it, only the first rule applies.

## A store that takes over 2 s

Heartbeat requests had a timeout of at most `failure_timeout`, so none was written or read, and no failed node was replaced. The limit now follows the store's measured latency.
A limit that simply kept doubling was rejected: after an outage that drops requests, one node would return many seconds after the others, and be deposed.

The observer's timeouts follow the period of its own heartbeats (V2). That is the lesser of two consecutive gaps, so one outage or pause does not raise it.

| Added to each request | Seconds until a read succeeds, after a kill: before, after | After a pause: before, after |
|---|---|---|
| 1 s | 16.8, 16.9 | 19.1, 21.2 |
| 1.5 s | 24.8, 24.8 | 28.3, 29.7 |
| 3 s | Over 70, 48.7 | Over 70, 63.2 |

These are single seeds of the simulation. The first version gave a silent node six periods, like one that answers, and took 23.3, 35.7 and 67.3 s after a pause.

## A lack of CPU

| Starvation of one node of three, old rules | Resignations | Verdicts |
|---|---|---|
| Real processes, 25 s each: SIGSTOP for 150 to 1,200 ms and 10 to 400 ms of running, six patterns | 0 | 0 |
| The same, on one core beside 3 to 60 busy processes, at nice 0 or 19 | 0 | 0 |
| Simulation, 60 s each: pauses of 150 to 1,200 ms and 2 to 150 ms of running, fixed or random | 7 of 192 runs | 0 |
| The same with the fix | 0 of 192 | 0 |

So it causes resignations, rarely, and no verdicts. A round was ignored only if it *started* 250 ms late, and a stall during its probe counted as a slow path.
The round now samples its own timers, and does not count if one is 100 ms late. The sum of the delays was rejected: on a busy machine, it would hide a real fault.

**This is not shown to be the cause at the peak.** Those VMs send their packets through a thread outside the node. If that lacks CPU, the node sees a slow path, and resigns by design.

## Faults of one key prefix

The probes had their own prefix, so a node that was denied `7/log/` passed them. An object under the real prefix would appear in the listings of a dozen scans, also those of older releases.
The probe therefore stores nothing: it reads a missing random key there, and sends a compare-and-swap for it. The node first checks that its store refuses such a swap, and otherwise only reads.
`StoreMonitor` also scores each partition's prefix, since one of 16 never makes most requests of its kind fail.

The first version failed two scenarios of [the overload simulation](overload-simulation.md#the-probes-of-store-paths), whose recovery the probes already delayed. Three changes went in together, so their own gains are unknown:
any answer ends the suspicion of a prefix, only a bad attempt renews a suspicion, and one probe answers all the peers that ask within 500 ms.
With seeds 1 to 3, the seven scenarios of CI then passed, and so did `UplinkPause10s`, `UplinkBurstSixNodes` and `CpuPause3s`. `Commits1MBPause10s` passed with only one.

## Limits

- With `region_failover_timeout = 0` there are no offers. Other regions then never seal a region whose nodes all answer but cannot write, so a move out of it needs those nodes stopped.
- A region that is cut off while its bucket refuses writes counts as failed elsewhere. That matters only to a purge, a move or a substitute's databases.
- A bucket that both loses most requests and delays the rest by seconds can still end with a false takeover, as above.
- Above 5 s per request, the store's latency is not measured, and reads and heartbeats still fail.
- No node resigns for a fault that over half of its region has, since the rest may only be lucky, or for a slow link in a region of two.
