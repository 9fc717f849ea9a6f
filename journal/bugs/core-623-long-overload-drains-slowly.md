# A long overload of large commits outlasts its cause (core-623)

- **Found by:** the author of the fix of `core-621` (a model), with a burst of 40 s instead of 3 s.
- **Symptom:** With commits of 1 MB on eight nodes, none succeeded in the 20 s after it. Flushes had attempted 379 MB, and slots 304 MB for 153 MB.
- **Cause:** Queued records are uploaded after their requests have timed out, and the windows follow a round trip that includes other nodes' queues. The flushes' share was not examined.
- **Open.** [Five changes](../log-congestion.md#a-long-overload) let commits of 100 kB recover within 30 s in the simulation, which has no flushes, and commits of 1 MB for three seeds of five.
- **Tests:** `open/core-623`, `simulation.Quick/OverloadTest.EndsAfterItsTrigger/Commits100kBBurst40s`.
