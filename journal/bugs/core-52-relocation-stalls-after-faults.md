# A relocation does not finish in time after faults (core-52)

- **Found by:** seed 85079034, one of two failures among 100,000 simulation seeds from 85000000 on `0512f6b`. It was not reproduced on real processes.
- **Symptom:** A minute after the last fault, the data was still in its former region. Each `verify` succeeded.
- **Cause:** A crash lost the move's request for a relocation, which the next wake should repeat. That wake ran on a node that had started during store faults
  and had not read the cluster's format level yet. At level 1 it dropped the request, so the relocation waited for another wake or a garbage collection pass.
- **Fix:** A wake queues the relocation at any level, and the queue runs from level 2.
- **Cost:** A cluster at level 1 keeps up to 100,000 names per node in that queue, and relocates them when its level rises.
- **Tests:** `Relocation.WakeBeforeTheFormatLevelIsKnownResumesIt`, and the seed in `simulation.RelocationAfterFaults`.
