# A node that lacked CPU time resigned

- **Found by:** the run of [the whole peak](../whole-peak-on-disks.md), as a suspicion, and then the simulation, in 7 of 192 runs with a node that was paused most of the time.
- **Symptom:** A slow node that still served stopped its log, so its writes in flight had an unknown outcome.
- **Cause:** Only a late start excluded a round. A stall during its probe made that time out.
- **Fix:** A round does not count if the node's timers are 100 ms late during it. See [the measurements](../false-takeovers.md#a-lack-of-cpu).
- **Cost:** A node that stalls in most rounds does not resign for a real fault either.
- **Tests:** `Resignation.NodeThatLacksCpuTimeDoesNotBlameItsPaths`.
