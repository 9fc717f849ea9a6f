# No node was taken over on a store that took over 2 s (R22)

- **Found by:** the review of the project's records.
- **Symptom:** The databases of a node that died stayed unavailable until the store was fast again.
- **Cause:** Writes and reads of heartbeats timed out after `failure_timeout`, and an observer without its own heartbeats reaches no verdict.
- **Fix:** Those timeouts follow the store's latency, and the observer's follow the period of its own heartbeats (V2). See [the design](../false-takeovers.md#a-store-that-takes-over-2-s).
- **Cost:** On a store of 1 to 1.5 s, a paused node is replaced about 2 s later. One that answers but cannot write gets up to 32 s instead of 4 s.
- **Still open:** Above 5 s per request, reads and heartbeats fail.
- **Tests:** `SlowStore.FailedNodeIsTakenOver`.
