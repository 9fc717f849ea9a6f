# A release counted queued writes twice (core-20)

- **Found by:** the independent check of the core.
- **Symptom:** If writes still waited for the lock when their database went to sleep, `usage.requests` rose by 111 to 202 for 102 requests.
- **Cause:** The primary counted every attempt, also one that it fenced and that the router then sent to the next primary.
- **Fix:** An attempt that ends with any error that the router retries counts neither as a request nor its rows. Its CPU time and pages still count.
- **Cost:** A request whose attempts all fail in that way is not counted.
- **Test:** `failover/release-counts-queued-writes-once.slow.js`.
