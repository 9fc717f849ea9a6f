# Which takeovers the history test requires

## Problem

`history.default_settings` failed at random with "no takeover happened". Seed 1's `clock-jump` leaves eu-node2 ahead of the store, so a fault on eu-node1 has no successor, and sometimes all three faults that cause a takeover hit that node.
The test was also too weak: one takeover in a run sufficed, and a takeover that missed its 20 s was ignored. A run of the new driver showed the cause twice, as waits of 20 s for eu-node1 that ended 2 to 3 s after the correction of eu-node2's clock.

## Options

| Option | Result |
|---|---|
| Correct one clock until the first takeover | Tried first. It still required only one takeover, and removed the skew from all later faults. |
| Give a region whose running nodes are all ahead a substitute | Not built. See below. |
| **Require every takeover, under the assumptions of `progress`** | The driver waits 20 s as before. If the assumptions held throughout, a miss is a violation. Otherwise it suspends the overlapping faults, corrects one clock, requires the takeover within 20 s, and restores that clock. |

The first version granted the second 20 s for a region that was ahead even if the database was elsewhere, which an independent check (a model) found.
Now only the target's region counts, with any region that the workload moves the database to during the wait, and the substitute of a region without a running node.

Every state of the old test still occurs, for as long as before. A target that another node already owns must now have an owner too. `history.detects_missed_takeover` shows that the check can fail.

## No substitute for a region that is ahead

The guarantees exclude that region, and it keeps its 503s, with the error `clock_ahead` and an alert.

- A substitute acts on evidence that needs no cooperation: heartbeats that stand still in a bucket that works. A node that is ahead writes heartbeats, so this would be a second trigger, based on what the nodes say about their own clocks.
- A store whose clock steps back makes a region of one node, or a minority of a fleet, look ahead although it is right. A substitute would then move its commits to another region without any fault of the nodes.
- The region serves again within a second of a clock's correction, which is faster than a failover and its hand-back.
