# The log tails of replicas exceed `memory_limit` (core-71)

- **Found by:** the independent check of the core.
- **Symptom:** One write of 3 MB to each of 300 databases took their replicas' node to 622 MiB, with a limit of 512 MiB.
- **Cause:** A replica applied every record at any memory usage, and kept it until 3 s after the primary's flush. Memory pressure closed only idle replicas.
- **Fix:** Above 78% resident, the node drops the snapshots retained after a flush, and closes the replicas with the largest tails while those total over 1/16 of the limit.
  That condition spares the replicas of a node that scans or transfers hold at 78%. Above 90%, `Replica::ApplyRecords` closes a replica with a tail of 256 KiB or more,
  for pushed and swept records alike. Its successor starts after 10 s, because it receives the whole tail again. A closed replica's fresh time does not advance.
- **Results:** The node peaks at 444 to 448 MiB and refuses no read of its own database.
- **Cost:** Reads of a closed replica go to the primary, so they fail while its region is unreachable. The new replica starts with no cached pages.
- **Tests:** `memory/replica-tails-fit-limit.slow.js`, `TailMemory.PressureClosesTheLargestReplicasAndDelaysTheirRestart` and `TailMemory.ReplicaStopsGrowingNearTheLimit`.

## The peak depended on the rate of the commits

- **Found by:** the check of the slow scripts' margins. The script peaked at up to 478 MiB.
- **Cause:** Above 90%, a replica applied a commit before it closed. A closed replica is freed only after its channel's next probe and a manifest GET.
- **Fix:** It closes without applying the commit.
- **Results:** With faster writes and repeated pauses of the node for 800 ms, the peak is 464 to 469 MiB instead of 484 to 501 (3 runs each).
- **Cost:** A read that waits for that commit goes to the primary.
- **Limits:** A longer pause still exceeds the limit (core-114).
- **Tests:** `TailMemory.ReplicaAppliesNoLargeCommitNearTheLimit`.
