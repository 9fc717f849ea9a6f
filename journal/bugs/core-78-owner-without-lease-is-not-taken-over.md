# An owner with heartbeats but without a lease is not taken over (core-78)

- **Found by:** the independent check of the core.
- **Symptom:** The store refuses the log PUTs of one node and accepts its heartbeats. While that lasts, writes of its databases fail.
  A replica that had no read for 15 s also answered 503 to a bound of 3 s. One with continuous reads served them.
  If the store refuses all its PUTs, another node takes over and both succeed.
- **Cause (from reading):** The log renews the lease, but takeovers depend on heartbeats and peer probes, which still succeed.
- **Fix:** The node compares its path with those of its peers, and [resigns](../resignation.md).
- **Test:** `tests/regressions/failover/owner-without-log-resigns.slow.js`.
