# A burst stopped commits of 50 kB to 1 MB until the load ended (core-621)

- **Found by:** an independent tester (a model) of the fix of `limits-501`. Release 0.4.0 has it too.
- **Symptom:** 45 s after a burst on a shared uplink, no commit succeeded.
- **Cause:** Uploads that were making progress timed out, were hedged, and were sent again.
- **First fix:** Timeouts followed the recent slots, and fewer bytes are in flight during congestion. See [larger records](../log-congestion.md#larger-records).
  Commits of 1 MB still collapsed: a node with one commit in 5 s has no recent slot, so each upload was hedged after 250 ms and discarded after 1.2 s.
- **Second fix:** A large slot's timeout follows its size, its hedges are paid for by confirmed bytes, and a full queue makes large commits wait outside the log. See [the upload budget](../log-congestion.md#the-upload-budget), also for the cost.
- **Tests:** `log.LogCongestionTest.SlowLargeUploadsAreNotRepeated` and `BacklogOfLargeRecordsRefusesOnlyLargeOnes`, `overload/burst-of-large-commits-drains.manual.js`.
