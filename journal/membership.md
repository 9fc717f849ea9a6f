# Membership and failure detection

## Problem

Writes must resume within 5 s of a node's failure and sealing takes 2 s, so detection has about 2.2 s. A false verdict
loses no data, but deposes every database of the node. Reading every heartbeat at each interval would take
1,100 GET/s at 24 nodes and 80,000 at 200 (computed).

## Design

- A node rewrites `nodes/<region>/<id>` every 500 ms by CAS. With a plain PUT, a stalled request could land 2 s late and
  remove a live stream from the heartbeat.
- It probes its region and about 32 other nodes every 250 ms. Both directions carry the sender's stored heartbeat, so a
  healthy cluster reads none. Joins, drains and verdicts go to all nodes. A LIST about every 30 s repairs lost announcements.
- A node that answers no probe for 500 ms is a suspect, and its heartbeat is read twice a second.
- Silence is counted in the observer's ticks, so an observer that was paused suspects nobody.

| Evidence | Verdict after the heartbeat is seen unchanged for |
|---|---|
| No answer to probes | 1.5 s |
| No answer, but it kept writing while silent (a partition) | 2 s |
| It answers probes | 2 s, once the heartbeat is 2 s old |
| The observer's own heartbeat was recently over 250 ms late | 4 s |
| The observer has not written for 2 s | never |

Each heartbeat also lists the nodes of its region that are silent or refuse connections. A node that all others list is
down. Two nodes that list each other are ranked by how many probers reach them, then by id, so only one is deposed.

## Measurements

Simulation, `standard` store profile, 500 seeds each: seconds until `IsStreamAbandoned` returns true.

| Failure | p50 | p99 | max |
|---|---|---|---|
| Killed, and its region sees the refused port | 0.44 | 0.68 | 0.73 |
| Killed, alone in its region | 1.88 | 2.14 | 4.42 |
| Paused | 1.95 | 2.14 | 2.17 |
| Killed while cut off from the observer | 2.03 | 2.36 | 2.40 |
| Answers probes but cannot write | 4.23 | 4.58 | 4.67 |

The 4.42 s outlier matches the 4 s rule: that scenario has a single observer. With more, the first verdict is announced to all.
At 48 nodes the fleet made 1,027 PUTs and 22 GETs in 10 s, which scales to 51 PUT/s at 24 nodes. The first guess was
960 and 0; the excess comes from the store scheduler's hedges, and without them the counts are under 1,008 and 10.
`GetPlacement` takes 49 ns with 2 nodes in the region and 120 ns with 17.

### Up to 204 processes

Idle one-thread nodes in 12 regions with simulated `world` round trips, on 24 VMs, with one `standard` store. Each row is one sample of 20 s.

| Nodes | Heartbeat PUT/s | Heartbeat GET/s | LIST/s | Lease GET/s | Per node: CPU | RSS | Peer connections |
|---|---|---|---|---|---|---|---|
| 24 | 53 | 2.8 | 1.7 | 266 | 7.0% | 27 MiB | 92 |
| 96 | 211 | 9.9 | 5.0 | 1,069 | 8.5% | 44 MiB | 285 |
| 204 | 449 | 24 | 7.8 | 2,280 | 9.2% | 61 MiB | 490 |

Store requests per node are constant, and cost $0.06 an hour. Connections and memory per node grow with the cluster. At 204 nodes, a node
of another region saw a kill after 1.84 s and a pause after 2.00 s (one sample each).

The first attempt, `wakedb dev --regions world --nodes-per-region 17` on one loaded machine, did not start: the store reached its limit of
20,000 descriptors, probably because each joining node reads 64 heartbeats at once and hedges them. The table's run staggered the starts
and set `--store-max-concurrency 32`.

## What failed

The first version had only the 1.5 s rule (2 s for a node that answers), and required one successful write by the observer
inside the window. The simulation found three false takeovers within 11 seeds. After the fixes, 500 seeds of each scenario show none.

1. **A healing partition.** Probes reached the isolated node before answers did. Its rank rose while it still listed the
   healthy node as silent, so it deposed that node. Rank now cannot rise while a node reports anyone as silent.
2. **A starved node**, which ran 5 ms in every 1.2 s on the `faulty` profile. Each step of a retry took a whole pause.
   Giving the longer window to a node that had answered recently only moved the failure from seed 0 to seed 8. Now an
   answer after silence restarts the window, until the heartbeat is 10 s old.
3. **A store outage during a partition.** The diagnosis, by reasoning: retries inside a GET hide a short outage, and one
   write by the observer does not show that the store was writable throughout. The partition rule and the late-write rule
   were added together, so their separate effects are unknown. The partition rule raised p99 for a real failure behind a
   partition to 2.58 s. Reading such a suspect every 250 ms instead of 500 ms cut it to 2.36 s, for twice the GETs.

## Limits

- A firewall that rejects connections looks like a killed node for two heartbeats, and can cause a needless takeover.
- The streams of a dead node whose heartbeat is undecodable are not abandoned until it restarts or the heartbeat is deleted, after an hour.
- The largest simulated cluster has 48 nodes.
