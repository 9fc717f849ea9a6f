# One tenant's large commits failed the other tenants' reads (limits-502)

- **Found by:** an independent check of 0.4.0 (a model), on an uplink of 100 Mbit/s.
- **Symptom:** 17% of the other databases' cached reads got 503, and their commits took 9 to 12 s.
- **Cause:** The log uploaded up to 128 MiB of one database at once, in arrival order. The slow slots filled the window, and a full window stopped the lease probes.
- **Fix:** A slot for probes, a window for bulk records, and a share of the unconfirmed bytes for each database. See the [design](../log-congestion.md).
- **Tests:** `log.Sizes/BulkCommitTest.*`, `log.LogCongestionTest.*`, `overload/large-commits-spare-other-tenants.manual.js`.
