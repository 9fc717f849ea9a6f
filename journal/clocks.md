# Which wall clock a node may believe

## Problem

Durability and fencing use no clock, but timestamp targets, retention and revocations do. Two faults gave wrong answers:

- **Rounding.** A node read the store's clock from the `LastModified` of its heartbeat, and took it for a lower bound. That holds for MinIO and
  for the local store, on which everything was tested. Public recordings of Amazon S3 show it rounded *up* to a second. On a mock that does so, commits were
  dated up to 1 s late, so most forks at a timestamp lacked acknowledged writes, and most tokens issued after a revocation got 401.
- **A fast node** (core-16). Commit times never fall, so its one commit misdated all later ones.

## A timestamp is an interval

`StoreTimestamp` has no implicit conversion to a time. Each user must ask for the earliest or the latest time, so the compiler found them all.

| User | Bound |
|---|---|
| The date of a commit, and "now" for retention | Earliest |
| The start of a grace period | Latest |
| The age of a heartbeat | Earliest of the newer, latest of the older |
| A revocation | Latest |

The error is the coarsest decimal unit that divides the value. A store with milliseconds thus keeps its precision, except for one value in ten.

| Rejected | Reason |
|---|---|
| Learning the direction from repeated readings | Rounding up cannot be told from rounding down on a clock that is 1 s ahead. |
| The `Date` header | Nothing says that the server which answers has the clock that dates objects. |
| Intersecting successive intervals | With a drifting monotonic clock, the lower bound creeps to the upper one, which is the original fault. |
| Trusting the node's clock for a revocation if it lies in the interval | A node that is 1.9 s slow would keep the last 1.9 s of tokens. |

So a revocation time can be 2 s in the future, and the response waits for it: at most 2.25 s on a store that rounds up, against 1.5 s. The wait moved from the
administration to the HTTP endpoint, which had a second one, so a cluster without authentication does not wait.

The first version dated a tombstone with the revocation time. Two deletions of a name within a second then had the same time, which is what orders them. The tombstone now has both times.

## A fast node owns nothing

Two clocks have no majority, which is why [the first attempt](bugs/core-16-fast-clock-misdates-later-commits.md) refused to limit commit times by the store's clock.
The peers are the third. Each answer to a membership probe carries its sender's time. A node is ahead if it leads the store *and* its peers' median by `max_clock_lead`.

- Both references are kept relative to the node's monotonic clock. Each commit compares them with the wall clock that it would store, so a step is caught by the
  next commit and not by the next reading. That costs two more clock reads and three atomic loads per commit.
- A pause that only the monotonic clock misses looks like a step. The monitor therefore reads the store again before it releases anything.
- The median outlasts the peers. Otherwise the last node of a cluster with a slow store would stop when it is needed most.
- The store's interval is 2 s wide, as much as the limit. With its upper bound, a lead of up to 4 s passes. With its lower bound, a lone node that is 50 ms ahead
  fails now and then. So the lower bound applies if peers have answered, and the upper one otherwise.
- A lone node cannot tell its fast clock from a slow store. It refuses, with an error that names the setting. Dating by the store's clock instead would keep it available, but with a slow store a restore
  would then include the mistake that it was meant to undo.
- The node stays ready. It can still forward, and a rollout that waits for readiness could otherwise never start the second node that would outvote a slow store.

What remained: a lead within the limit ([since corrected](#a-majority-dates-commits)), a fast store (commit times follow it, so that slow nodes cannot shorten retention), and a fast majority.

## A majority dates commits

The argument that a lead within `max_clock_lead` has no reference clock was wrong. The peers' clocks, which only decided whether to refuse, are known to within a round trip, against the store's 2 s.
Each answer to a probe gives an interval for its sender's clock. A commit's time is now limited to the range that the intervals of a majority of all nodes allow, counting this node as a dissenter.

- A right clock lies within that range, so it is never changed, and one wrong peer cannot move it. With fewer than three nodes there is no majority.
- A bound that the store's interval contradicts is ignored, so a majority that is hours ahead does not drag a right node along.
- It also corrects a slow node, whose commits had the store's lower bound, up to 2 s early ([R9](bugs/R9-slow-node-dates-commits-early.md)).
- Replacing the clock by the median was rejected: that is an upper bound, so every commit would be dated up to a round trip late, and across regions that is 100 ms.
- Waiting out the uncertainty before each acknowledgement would add `max_clock_lead` to every commit.

With the owner 1.5 s or 0.3 s ahead, or 0.3 s or 60 s behind, and three kinds of rounding, 78 of 120 simulated forks at a timestamp were wrong before, and none after. The cost is three more atomic loads per commit.
It has one new error: after a pause of under `max_clock_lead` that only the monotonic clock has missed, the peers seem behind, and commits are dated that much early until the next probes.

## Without leases

`trust_leases = false` makes a node treat each request as sent infinitely late. F7 then demands a store request after its arrival on every path, so it needed no new rule or model.

| Four clients, profile `standard`, one run on a busy machine | Warm read p50 | p99 |
|---|---|---|
| Default | 2.6 ms | 19 ms |
| `trust_leases = false` | 35.0 ms | 86 ms |

Bounded reads also leave the replicas of an awake database. So it is off by default, and [known-22](bugs/known-22-frozen-monotonic-clock.md) stays open for the default.

## The sender's time

A node that resumes with both clocks unchanged [has no local evidence of the pause](bugs/known-22-frozen-monotonic-clock.md). The request can bring it (F7).

The first idea was a threshold: demand a new proof if the sender is a lease ahead. That is too lax. A node that pauses with 0.1 s of its lease left is taken over when it is only 0.2 s behind.
So the sender's time is simply a third clock by which the proof must hold. That needs no threshold, and covers a replica's bound in the same way.

| Question | Choice | Alternative |
|---|---|---|
| Whose proof does a time invalidate? | Only that request's | Dropping the node's lease would protect requests without a time too, but one client with a wrong clock would then slow down everyone. |
| When does the new proof start? | At once, with one GET in flight per stream | Waiting for the periodic probe takes up to 400 ms, during which an interactive transaction holds its write lock. 100 concurrent readers with a fast clock cause fewer than 10 GETs. |
| An owner whose clock is always behind its replica's | It answers an earlier probe once a renewal has followed that one's arrival. | Excluding every subscription would leave the replica without a proof for good. |
| A replica that is cut off | It waits for its next sweep. | Forwarding fails, and each retry arrives anew, so the wrong clock would cost the answer. |
| The snapshot age of an open transaction | Ignored the sender's time, until [R8](bugs/R8-hidden-pause-ages-no-snapshot.md) | A fast client would get 400. |
| Where the time travels | In the query, the probe and a header | In the peer frame it would reach the handlers only through every signature. |

Forks, exports and other control calls need no time: they read the manifest first, so they reach a deposed owner only if its takeover had not finished when they began.

With the check removed, 10 of 600 simulation seeds fail on `hidden_pause`. The first version of that fault was too short for a takeover, and failed none of 300.

A replica and its owner can miss the same pause (core-300). A read with a bound of 800 ms was then 1.3 s stale, because the new probe has the replica's late time.

| Option | Result |
|---|---|
| The probe carries the latest time of the reads that wait for it | One client's fast clock would delay the proof for all. |
| Forward every read whose time the probe's own time does not cover | A client that is 5 ms ahead would send each linearizable read of a hot database to its primary. |
| The reply names the end of the owner's lease, and the replica forwards a read that this does not cover | Chosen. It is the owner's own test, so it tolerates the same skew. |

The model needed a second change. With the lease's end in the reply, it no longer failed without "the probe follows the read", because only a successor ever committed. The owner now commits too.

Seed 187 of the simulation later showed the same fault in a concurrent transaction on a replica, which aged its snapshot by its own clock. It now uses the sender's time too, since a fast client only makes it move to a newer snapshot.
A transaction in the locking mode cannot move, and would get 400.

What remains: requests without a time (stock drivers, WebSockets) that arrive at the resumed node itself.
