# Failover of a region whose bucket lives

## Problem

When every node of a region died, its writes failed until an operator had moved each database. At the measured 9 moves a second, 33,000 databases take an hour, and each move copies its data.
Safety needed nothing new: any node may seal a stream and claim a manifest. The questions were all policy.

## Is the region dead?

| Evidence | Result |
|---|---|
| No node of it answers probes | Rejected. A region that is cut off still serves its own clients. |
| The view shows every node as down | Not sufficient. It also does so while that bucket refuses writes, and when the bucket recovers, the seals would race the heartbeats. |
| Its heartbeats' ETags stand still over eight listings, and this node writes to the bucket before each | Chosen. It also works for a node that starts long after the loss. |

## Which region?

All nodes should choose the same one, or requests are redirected between them. A configured order would be one more table that must be equal on all nodes. Round trips to the dead nodes are unknown to a new node.
The latency to the dead region's *bucket* can be measured at any time, and is what a substitute will pay. Each node publishes its lowest probe latency once, as an *offer* in its heartbeat, and
`SelectFailoverNode()` takes the region of the lowest offer. That function is the place for a restriction of regions.

At first each node published its offer with its verdict, and a failed probe restarted its count. In 1 of 12 seeds one node was seconds ahead of its peer, and got all the waiting databases.
Now a failed probe only does not count, and an offer is published unconfirmed halfway. A database whose node has not confirmed yet waits for it.

A node that is overloaded withdraws its offers. That is the whole spill-over mechanism: the manifest names an owner, so a changed choice affects only the next wake.
Unlike a takeover within a region, one for another region also passes admission control.

## What a substitute must not do

- **Relocate.** `primary_region` stays, so no relocation starts. The failover is not stored anywhere, and ends with the offers.
- **Hide records from a purge.** Its log is in a bucket that the database never had. A purge finds such logs by the markers that moves leave, so a substitute stores one before its claim.
  That costs each wake one more round trip to the dead region's bucket.
- **Hand back at once.** A region in a crash loop would move every awake database twice per start. It must stay up for `region_failover_timeout` first.

`ownership.pml` already lets any node claim or close a stream at any time. `purge_scope.pml` fails if the marker is missing or follows the claim.

## Measurements

Three regions with two nodes and a store each, 80 ms apart, profile `standard`; both nodes of one region are killed. In one run on a shared machine, a sleeping database answered
11.5 s after the kill, and an awake one accepted a write after 13.5 s. Its later writes took 53 ms, as long as those of the substitute's own databases.
With the unconfirmed offers, a second run had 11.3 and 13.4 s. It chose the other, equally distant region, so later writes through the first took 107 ms.

## Limits

- The awake databases of an overloaded substitute stay there. They leave only by sleeping, or by a hand-off within its region.
- With one bucket for all regions, the choice is arbitrary.
- A node that is cut off from the returning region notices it at its next listing, after up to 30 s.
