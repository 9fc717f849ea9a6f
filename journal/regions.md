# First queries from other regions, and relocation

## The problem

At ba81c77, with regions 150 ms apart, a first query from the other region read its own bucket, the catalog and the manifest, and only then
forwarded: three round trips. A move changed only the primary region, so every later wake read the old bucket. No node could start without the catalog's bucket.

`REGIONS=us,eu NODES=2 RTT_MS=150 THREADS=2 bench/run regions`, on an otherwise idle VM of 8 cores, `s3` profile, 2 GB. Cells are p50 / p99 in ms.

| Code | Schema, seed, wakes per series | W1 | Remote | Remote p99 − W1 | After the move | Its p99 / W1 |
|---|---|---|---|---|---|---|
| ba81c77 | `shop`, 1, 500 | 79 / 156 | 612 / 734 | 578 | 807 / 996 | 6.4 |
| Hints and relocation | `shop`, 1, 500 | 77 / 161 | 252 / 343 | 181 | 75 / 154 | 0.95 |
| the same | `shop`, 2, 4,008 | 74 / 154 | 251 / 338 | 184 | 75 / 156 | 1.01 |
| the same | `helpdesk`, 3, 2,000 | 75 / 155 | 250 / 342 | 187 | 74 / 152 | 0.98 |
| the same, with layers by B-tree | `shop`, 4, 2,004 | 82 / 156 | 258 / 349 | 193 | 81 / 167 | 1.07 |

Hints alone change the remote columns, and relocation alone the last two. The runs with seeds 2 and 4 overlapped for two minutes, which included an import.
**The remote target, W1 + 180 ms, is met at p50 and missed by 1 to 13 ms at p99.** What remains above the round trip is one local GET, with a mean of 26 ms.

## Finding the primary region

Only the chosen option was built. The other figures are estimates.

| Option | Above W1 and the round trip | Cost |
|---|---|---|
| Send the query to every region | 0 | 11 wasted lookups per wake, and a write would have several senders |
| A directory of all names in every node's memory | 0 | Memory for sleeping databases, and a feed of changes between regions |
| A copy of the catalog in each bucket | 2 local GETs, or 1 if every wake sends both | Hints under another key |
| **A hint in the name's tombstone in each bucket** | 1 local GET | The GET is the one that a local wake needs anyway. 11 GETs and PUTs per creation in 12 regions. |

A hint is never an answer, so it needs no consistency. Its CAS keeps the tombstone's revision, because a new revision cancels creations.
Sending the first GET twice would shorten it, but adds a request to every wake and gains nothing under correlated latency. It was not tried.

## Moving the data

The difficulty is a move back. If layers kept their keys, a paused collector of the first stay could delete the copies of the third.

| Option | Why not |
|---|---|
| A fork under a new id | Commit tokens and restore points would end. |
| Let compaction write new layers to the new bucket | The manifest stays behind, so a wake still crosses regions, and a sleeping database never compacts. |
| Map keys in a store decorator | Page stores keep a plain reference to their store, so each moved database would hold memory for good. Forks would need a map per ancestor. |
| **A new storage id per stay** | Chosen. Pins, purges and collection treat a stay as a database, and needed no new rule. |

Checksums and wake packs depend on a layer's name, so a renamed layer carries its original fingerprint, and both are copied unchanged.
The id is a hash of the previous id and the target's tombstone revision. An attempt after a crash therefore finds the earlier copies.

The manifest cannot move atomically. The source is frozen, and the commit is one CAS in the target, which competes only with a cancellation.
With the catalog entry as the commit point, each switch would have waited for a third region. The entry still tells a late reader
of the frozen manifest whether the relocation was cancelled or the name has been reused since.

Twelve databases of 800 MB stored moved in 84 s through two nodes, at $0.002 of requests each. The switch of a sleeping database suspended wakes for 0.41 to 0.50 s.

## Wrong guesses

- **A fork's replayed layer was lost.** A fork at a token between two flushes named that layer with its relocated source's storage id, and the source's
  collector deleted it. The history checker found this; 3,000 simulation seeds had not, because they end before the collection.
  The simulation now checks that a new fork's layers are its own or pinned, which finds the fault at seed 1,496.
- A node skipped the relocation if the manifest named another owner in its region. During a takeover that is the failed owner.
  With interrupted move requests, this left 4 of 600 seeds unsettled.
- `creation_timeout` cancelled relocations that took longer, each time (2 of 1,500 seeds). The collector now leaves one that is still needed.

## The checks can fail

Each rule removed from `specs/relocation.pml` violates an assertion. Each change below was also made to the code.

| Change | First failing seed | Violation |
|---|---|---|
| A tombstone means 404, although the entry has changed (N5) | 45 | An existing database is missing |
| No copy after the release (M2) | 8 | A missing layer |
| Freeze despite an owner (M2) | 27 | A stale read |
| A frozen manifest counts as live (M2) | 6, then 27 | No progress, then a stale read |
| A stream's collector takes a relocated database for deleted (M5) | 118 | Divergent history |
| History entries keep their old names (M1) | 4 | A missing layer |

Directed tests fail without the suspension of wakes, the verification of copies, the copy of the packs, and the raised epoch.

## Left

- Only the current snapshot's copy is verified before the switch, and not the history's.
- Layers pass through a node's memory. A server-side copy would avoid that, but the buckets can be on different servers.
- Forks of one source in another region each get their own copy.
- The queue is in memory. If its node restarts and the old region has no node, a sleeping database waits for its next wake or move request.
