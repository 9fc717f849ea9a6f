# On a slow store, large commits failed (core-620)

- **Found by:** an independent tester (a model) of the fix of `limits-502`. No release had it.
- **Symptom:** With 1 s more for each request, 139 of 750 commits of 700 kB got 429.
- **Cause:** The window of bulk records took latency for a lack of bandwidth.
- **Fix:** It also spans two round trips. See [larger records](../log-congestion.md#larger-records).
- **Tests:** `log.LogCongestionTest.BulkCommitsKeepTheirRateOnASlowStore`, `overload/slow-store-keeps-rate-of-large-commits.manual.js`.
