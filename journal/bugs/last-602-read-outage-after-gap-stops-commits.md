# After a gap in the heartbeats, an outage of GETs stops commits (last-602)

- **Found by:** an independent tester (a model) of the fix of `usage-601`. Release 0.4.0 does not have it.
- **Symptom:** 8 commits in 20 s, against 2,951.
- **Cause:** After such a gap, a stream must find its trim mark or marker before it confirms a slot (`ops-70`), and it looked only with GETs.
- **Fix:** If the GET has not answered after 300 ms, the writer also copies the marker to `cluster/stream-marker-copy`. A COPY succeeds only if its source exists. Only a GET stops the stream.
  The model's check is one atomic test of that existence, so `damaged_manifest.pml` covers both requests unchanged.
- **Rejected:** A PUT of the marker with `If-Match`. MinIO creates a missing key despite that condition, and so would hide the loss.
- **Cost:** One COPY per stream and lease duration during a gap, and up to 300 ms for a commit without a lease. A store that also refuses COPY, or a stream that has lost its marker, still needs the GET.
- **Tests:** `log.StreamWriterTest.OutageOfReadsAfterAHeartbeatGapStopsOnlyAnUnlistedStream`, `store/commits-survive-outage-of-reads-after-pause.slow.js`.
