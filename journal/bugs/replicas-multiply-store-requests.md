# Replicas multiplied their requests to a bucket in trouble

- **Found by:** a reading of the code after the collapse of [the first peak](../whole-peak-on-disks.md#the-first-run). Each loop was then measured in simulated time.
- **Symptom:** A late heartbeat of the owner caused 411 GETs of the log, and the replica served 65% of its reads. A replica whose reads of the log failed sent 4,422 GETs in 30 s.
- **Cause:** A late heartbeat ended a working subscription, a replica that was cut off swept the log without a pause, and a failed replica or copy of a layer restarted at the next read.
- **Fix:** A subscription lasts while its probes are proved, sweeps follow the reads' bounds, and a failed replica restarts after a delay (5ced1a29). A failed copy keeps its chunks and backs off (4b247ee1). See [the design and its costs](../replica-feedback.md).
- **Tests:** `ReplicaOverload.*`, in `tests/database/replica_overload_test.cc`.
