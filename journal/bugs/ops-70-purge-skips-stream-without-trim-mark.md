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
- **Still open:** A paused owner whose stream has lost both objects can still be missed. So could an owner of release 0.2.0, which stored no marker and no longer runs beside this release.
- **Tests:** The three scripts `ops-70`.
