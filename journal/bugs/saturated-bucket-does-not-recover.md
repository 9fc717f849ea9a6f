# A saturated bucket did not recover

- **Found by:** the first run of [the whole peak](../whole-peak-on-disks.md#what-stood-in-the-way).
- **Symptom:** Four stores of twelve saturated and stayed so. In a model of that fleet, all commits behind a FIFO link still failed after a minute.
- **Cause:** The congestion window assumed that a node's own bytes fill the queue, so each of many nodes accepted the queue as the store's latency. That cause was found by reasoning, and the model reproduces its effect.
- **Fix:** `LoadShedder` (424b326e) paces optional requests, so that commits and heartbeats pass. See [the design](../store-overload.md#load-shedding), and [what it paces now](../store-recovery.md#what-the-shedder-paces). Its first version caused [core-602](core-602-slow-bucket-is-taken-for-saturated.md).
- **Tests:** `SharedBucketTest.*`, whose four cases fail without the shedder, and `LoadShedderTest.*`.
