# A burst stopped commits of 50 kB to 1 MB until the load ended (core-621)

- **Found by:** an independent tester (a model) of the fix of `limits-501`. Release 0.4.0 has it too.
- **Symptom:** 45 s after a burst on a shared uplink, no commit succeeded.
- **Cause:** Uploads that were making progress timed out, were hedged, and were sent again.
- **Fix:** Timeouts follow the recent slots, and fewer bytes are in flight during congestion. See [larger records](../log-congestion.md#larger-records). The recovery still takes up to 35 s.
- **Tests:** `log.Triggers/LogRecoveryTest.*`, `overload/large-commits-recover-from-burst.manual.js`.
