# A node that writes heartbeats but cannot serve

## Problem

Takeovers depended on heartbeats and peer probes. A node whose log PUTs were refused, or whose store requests took 1 s, passed both. Its databases
failed for the whole 30 s of such a fault, and `/readyz` stayed 200 (`core-78`). A node that only some peers could reach was never deposed either.

The hard part is the opposite case. If the bucket fails for every node, each sees the same symptoms, and a takeover only adds unknown outcomes.

## Options

| Option | Result |
|---|---|
| Stop the heartbeats when the lease lapses | Rejected by reasoning. A shared fault would mark every node as stopped. Refused writes do not even end the lease, which GETs renew. |
| Gossip each node's error rate and latency | Rejected by reasoning. An idle peer has no evidence, and a node that has resigned has none of its recovery. |
| Continuous probes | Rejected: they would double a node's idle PUTs. |
| A conditional PUT on the failing key, with an ETag that cannot match | Rejected. It would test the exact key without writing, but some stores apply it to a missing key, and that key can be a log slot. |
| Real requests raise a suspicion, and then the node and its peers run the same probe | Chosen. It costs nothing while the store is healthy. |

## Rules

- `StoreMonitor` scores each kind of object and direction. An attempt is bad if it fails, or if its request is over 500 ms old. A second with mostly bad attempts is a suspicion.
- Every 500 ms a node with a suspicion asks its region to write and read three objects of 16 KiB. It takes the latency within which half of the region finishes, and fails its own probe at four times that, or 500 ms.
  Because half must pass, at most half resign, without any coordination.
- A peer that has failed two probes within 10 s is no reference for 10 s. Otherwise a bucket that fails some requests of all nodes would sooner or later make an unlucky node resign.
- For peer links, every node computes the same greedy vertex cover of the faulty links in the region's heartbeats. Its members resign if they are a minority.
- A round that starts late does not count, so a paused or starved node does not blame its paths.
- The node stops its stream instead of releasing its databases, because a release needs the faulty path.

Resignation is policy. The models already let any stream be closed at any time, so it needed no new rule.

## What failed

1. **Four consecutive failed rounds, with one PUT each.** A path that refused 95% of the writes passed a round by its retries about a quarter of the time (computed), and the node returned during the fault.
   A good round now only subtracts one, and a probe has three requests. That still failed the test of a path that refuses 80%, so a probe also fails if it needs three retries.
2. **A resignation that took effect with the stored heartbeat.** On the slow path, that write took seconds: requests were still slow until about 7.7 s into the fault. It is now announced to the peers first.
   A return still waits for the store.
3. **A peer that was disqualified by one failed probe.** An ordinary 2 s stall of the store then delayed another node's resignation by 10 s, in 1 of 24 seeds of the flapping test.
4. **Counting only the failed attempts of requests over 500 ms old.** With 80% refused, the suspicion came so late that 3 of 12 seeds missed 10 s.

## Measurements

Six one-thread nodes, 180 databases with one write and one read a second each, profile `standard`, clients that follow `/readyz`. One run each on a shared machine.
An operation is bad if it fails or takes over 1 s.

| Fault of one node for 30 s | Bad operations that started 5 to 10 s into it | From 10 s on | Lost writes |
|---|---|---|---|
| All PUTs but heartbeats get 503 | 0 of 1,782 | 0 | 0 |
| 1 s more per request, stored resignation | 186 of 1,773 | 0 | 0 |
| The same, announced resignation | 80 of 1,755 | 0 | 0 |
| The same, final rules | 123 of 1,755 | 0 | 0 |
| Every request gets 403 | 0 of 1,773 | 0 | 0 |

The node had 70 operations a second, so on the slow path they were bad until about 7.7, 6.1 and 6.8 s.

In the simulation, over 12 seeds, the time until each database of the faulty node has acknowledged a write elsewhere, which includes up to 1 s until that write is sent:

| Fault | p50, s | max, s |
|---|---|---|
| 80 to 100% of the writes refused, or all reads | 6.4 | 7.6 |
| Writes dropped | 6.8 | 7.5 |
| 1 s more per request | 6.8 | 7.4 |
| 3 s more per request | 8.9 | 9.4 |
| One broken link | 6.1 | 6.2 |

Before the later rounds probed on all nodes at once, the row for 1 s had 7.3 and over 10.
`tests/database/resignation_test.cc` runs nine faults on one node and on all nodes. With a fault of 8 s in every 33 s, no database moves after the fourth resignation.

## Limits

- The probes have the prefix `cluster/probes/`, so they missed a fault of one real prefix. They now [test that too](false-takeovers.md#faults-of-one-key-prefix).
- A path that refuses under half of the requests raises no suspicion. Retries hide most of that.
- A region of two nodes cannot tell which end of a slow link is faulty, so neither resigns.
