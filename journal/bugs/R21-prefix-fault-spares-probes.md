# A node that was denied one key prefix did not resign (R21)

- **Found by:** the review of the project's records.
- **Symptom:** Its databases failed until the fault ended.
- **Cause:** The probes used only `cluster/probes/`.
- **Fix:** From format level 5, the node and its peers also [probe the failing prefix](../false-takeovers.md#faults-of-one-key-prefix), with requests that store nothing.
- **Cost:** One GET and one refused PUT per probe, only during a suspicion.
- **Still open:** a fault of over half of a region or of single keys, and a slow link in a region of two nodes.
- **Tests:** `Resignation.OneFaultyNodeIsReplacedAndReturns` and `SharedFaultCausesNoTakeover`, with `DeniedLogPrefixes` and `RefusedPartition`.
