# Slow PUTs alone made commits of 32 KiB or more fail (record-602)

- **Found by:** an independent tester (a model) of the fix of `core-620`. No release had it.
- **Symptom:** With PUTs of 3 s and fast GETs, 65% of the commits of 40 kB failed.
- **Cause:** The window of bulk records took its round trip from lease probes, which are GETs.
- **Fix:** A slot that starts behind at most 512 KiB measures it too. Slots that take longer than the window's interval do not count towards it, so the window shrinks until such a slot is sent.
- **Failed:** without that last rule, records of 700 kB settled at four in flight, and none ever measured the round trip. The least latency of all slots would include the node's own queue, by reasoning.
- **Tests:** `log.LogCongestionTest.BulkCommitsKeepTheirRateIfOnlyPutsAreSlow`, `overload/slow-puts-keep-rate-of-commits.manual.js`.
