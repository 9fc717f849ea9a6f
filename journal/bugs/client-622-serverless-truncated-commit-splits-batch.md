# After a truncated COMMIT, a batch of @wakedb/serverless was not atomic (client-622)

- **Found by:** an independent check (a model), before the package's first release.
- **Symptom:** A proxy removed the last step of the response to `run("COMMIT")`. The next `batch(..., "write")` failed, and its first statement committed.
- **Cause:** Without its probe step the driver assumes an open transaction, and omits a batch's `BEGIN`. The wrapper asked the node only if the cursor had started outside a transaction.
- **Fix:** It asks whenever a cursor ends without the probe and without `commit_token`, which a whole response has in its last line.
- **Test:** `drivers/serverless-wrapper-tracks-transaction-state.js`.
- **Cost:** None for a whole response with a token. `run("BEGIN")` then needs one request less.
