# The purge of a damaged manifest skipped a stream without a trim mark (ops-70)

- **Found by:** the independent check of the fixes of ops-41 and ops-46 to ops-48.
- **Symptom:** A paused owner whose trim mark was missing resumed after the purge, returned purged rows and acknowledged a write that was lost.
- **Cause:** The fix of ops-46 found a down node's streams only by their marks. Its error also told the operator to delete a damaged mark.
- **Fix:** The purge reads the heartbeats of down nodes again, and now also lists the streams that have a segment. It gets 500 if one of those has no mark. The advice is removed.
- **Cost:** That purge lists the log of every bucket. A down node's damaged heartbeat blocks it again (ops-46).
  So does a node that crashed between its heartbeat and its new mark, until it restarts: that state equals the loss of a mark.
- **Second fix:** That missed a stream that has lost its mark, has no segment, and is in no listed node's heartbeat: with `stream_per_database`, or if its writer has lost its node id or is long down.
  Each stream now has an empty marker, which the purge also lists. It is stored after the trim mark, so a crash in between blocks no purge.
- **Its cost:** One serial PUT and one permanent object per stream: per start or rotation, and per wake with `stream_per_database`.
  The lost mark of any former stream now blocks the purge of a damaged manifest, as a damaged mark does (ops-46).
- **Third fix:** No purge can find a stream that has lost both objects, because the store then equals one that never had it. The writer can: it has been without a lease if a purge took it for down.
  A slot or probe that starts without a lease now counts only once a GET has found the mark or the marker. If both are missing, the stream stops and logs `stream_lost`.
  The first version sent that GET after the request. On a store that takes 3 s per request, reads then took 6.4 s and failed `SlowStore`'s limit of two requests. It now runs beside the request.
- **Its cost:** At most one GET per lease duration while a stream has no lease, and none otherwise. The other databases of such a stream get `CORRUPT` until the mark is put back, as they would after a crash.
- **Correction:** That made commits depend on GETs (usage-601). The GET now follows only a gap in the node's heartbeats.
- **Still open:** A pause that the owner's clocks miss (`open/ops-70`), and a second process with the same node id until the first has noticed that gap. Each also needs the loss of both objects and a damaged manifest.
- **Tests:** The five scripts `ops-70`, and `specs/damaged_manifest.pml`.
