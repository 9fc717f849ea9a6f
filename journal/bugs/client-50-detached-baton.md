# The baton of a detached stream could be used twice (client-50)

- **Found by:** the independent check of the clients.
- **Symptom:** After a lost response, a proxy's repetition of the next write of `libsql` ran again.
- **Cause:** That baton named no node, so none recorded its use.
- **Fix:** Outside a transaction, it names an unused stream number of the node that issues it.
- **Tests:** `tests/regressions/streams/detached-baton-runs-write-once.js`, `RollbackBehindAnUnreadCursorReleasesTheWriteLock`.

## The baton of a stopped node or of a lost transaction

Any node resumed such a baton without a record, so each repetition of a write ran. Now one node records it before a write. All nodes of a region select the same one, by rendezvous hashing of the baton over the active nodes.
They send it the `close` with which a stream moves, so no peer message changes. A node of 0.4.0 answers that without a record. The baton of a lost transaction got a random number, because two streams could have equal ones.

| Other option | Why not |
|---|---|
| A record on the receiving node | A proxy repeats a request on another node. |
| Forward the write to the recording node | If that node pauses, it can run the write after the stream's later ones. |
| Refuse each such write once, with a new baton | Every rolling restart would fail one write of each connection. And the refusal would claim that nothing was written. |

- **Tests:** `DriverGuardsTest.BatonOfAStoppedNodeRunsOneWrite`, `DriverGuardsTest.BatonOfALostTransactionRunsOneWriteOnAllNodes`.
- **Cost:** One round trip in the region, for the first write of such a stream. If the recording node is unreachable, the write runs without a record.

## A node that stops after the first copy

- **Symptom:** That record is in memory. If its node stopped between the two requests, the write ran twice.
- **Fix:** From format level 5, the commit stores a key of its request ([design and cost](../repeated-requests.md)).
- **Tests:** `RepeatedRequest.*`, `DriverGuardsTest.WriteIsNotRepeatedAfterItsNodeHasStopped`, `streams/write-runs-once-after-its-node-stops.js`, `specs/repeated_requests.pml`.
- **Open:** A request without a baton and one whose key is evicted (both in `open/client-50`), and a repetition after 2 minutes. The design has the reasons.
