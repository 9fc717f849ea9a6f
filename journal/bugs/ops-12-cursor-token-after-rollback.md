# Cursors had no token header after their primary was rolled back (ops-12)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A cursor that was forwarded to a node that had returned to 0.1.0 lacked `Wakedb-Commit-Token`.
- **Cause:** The query was encoded for the incarnation in a cached route, and 0.1.0 sends a result head only for its own encoding. Success never refreshed the route.
  A 0.2.0 node always sends the head, so it is not affected.
- **Fix:** A query names its format level (`CallOptions::format_level`), and is not sent if the connection's handshake shows a lower one. The router then drops the route
  and retries. Encoding for the cluster's level was rejected: a node's view of it can lag, and the query would then lose its token's issue time.
- **Tests:** `tests/regressions/upgrade/cursor-has-token-after-rollback.slow.js`.
- **Cost and limits:** After a rollback, each stale route costs one retry.
