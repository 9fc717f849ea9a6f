# The log tails of replicas exceed `memory_limit` (core-71)

- **Found by:** the independent check of the core.
- **Symptom:** One write of 3 MB to each of 300 databases took their replicas' node to 622 MiB, with a limit of 512 MiB.
- **Cause:** A replica applied every record at any memory usage, and kept it until 3 s after the primary's flush. Memory pressure closed only idle replicas.
- **Fix:** Above 78% resident, the node drops the snapshots retained after a flush, and closes the replicas with the largest tails while those total over 1/16 of the limit.
  That condition spares the replicas of a node that scans or transfers hold at 78%. Above 90%, `Replica::ApplyRecords` closes a replica with a tail of 256 KiB or more,
  for pushed and swept records alike. Its successor starts after 10 s, because it receives the whole tail again. A closed replica's fresh time does not advance.
- **Results:** The node peaks at 444 to 448 MiB and refuses no read of its own database.
- **Cost:** Reads of a closed replica go to the primary, so they fail while its region is unreachable. The new replica starts with no cached pages.
- **Tests:** `slow/core-71-*`, `TailMemory.PressureClosesTheLargestReplicasAndDelaysTheirRestart` and `TailMemory.ReplicaStopsGrowingNearTheLimit`.
