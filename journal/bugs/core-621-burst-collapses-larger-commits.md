# A burst stopped commits of 50 kB to 1 MB until the load ended (core-621)

- **Found by:** an independent tester (a model) of the fix of `limits-501`. Release 0.4.0 has it too.
- **Symptom:** 45 s after a burst on a shared uplink, no commit succeeded.
- **Cause:** Uploads that were making progress timed out, were hedged, and were sent again.
- **Fix:** Timeouts follow the recent slots, and fewer bytes are in flight during congestion. See [larger records](../log-congestion.md#larger-records).
- **Still open for commits of 1 MB:** one run recovered after 35 s. Another, on the final rules and with 45 MB of flushes, was still draining after 45 s, and had uploaded 315 MB for 109 MB. Not tried: during congestion, a timeout in proportion to the slot's size.
- **Tests:** `log.Triggers/LogRecoveryTest.*`, `open/core-621`.
