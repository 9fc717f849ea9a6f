# A saturated node refused page loads and first writes

- **Found by:** a benchmark of a whole region's load on 16 cores.
- **Symptom:** The slowest 1% of the wakes were all page loads that had been refused and retried, and the wake p99 was 5.6 s.
- **Cause:** An equal share of a worker was too small for a page load's cold queries, so its later requests timed out in the queue. Once busy databases had overloaded the class of writes, every write was refused after 40 ms.
- **Fix:** a1c82b3f starts the requests of databases with few recent requests first, and the overload of busy ones no longer shortens their wait. See [the design](../sparse-tenants.md).
- **Tests:** `SaturatedRunQueueTest.PageLoadWithColdQueriesWaitsForNoRoundOfBusyTenants` and `RunQueueTest.OverloadByBusyTenantsDoesNotShortenTheWaitOfASparseOne`.
