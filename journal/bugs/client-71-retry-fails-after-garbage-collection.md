# A garbage collection ended the retries of @wakedb/client (client-71)

- **Found by:** the independent check of the clients.
- **Symptom:** With Node 22.13, a major garbage collection during `Retry-After` made the request fail with `TypeError: unusable`.
- **Cause:** Each attempt sent a `clone()` of one `Request`. That release cancels the original's body when it collects a clone.
- **Fix:** The client reads each body once, and clones no request or response.
- **Tests:** `clients/typescript/test/retry.test.js`. `tests/regressions/drivers/client-retries-after-garbage-collection.js` shows the bug only with an affected release of Node.
- **Cost and limits:** One copy of the body for each attempt.
