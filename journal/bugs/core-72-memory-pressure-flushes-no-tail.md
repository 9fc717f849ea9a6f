# Memory pressure flushes no log tail (core-72)

- **Found by:** the independent check of the core.
- **Symptom:** After 3.2 MB of writes to each of 150 databases with replicas, a node of 512 MiB held 378 MiB of log tails. It refused 854 of 4,800 writes, and wakes for 18 s after the last one.
- **Cause:** Pressure freed a tail only by putting its database to sleep, and a primary that is in use or has a replica does not sleep.
- **Fix:** Above 70%, once the cache is at its minimum, the node flushes the largest tails of 256 KiB or more, while those total over 1/8 of the limit (core-92).
  It starts none while running flushes of tails below `flush_tail_bytes` cover 1/64 of the limit, so an outage of the store does not fill it with their buffers (core-40).
- **Results:** The node ends at about 377 MiB and refuses nothing.
- **Cost:** A node under pressure writes more and smaller layers. Stalled flushes of a few databases can use up the 1/64, and the others then flush only when they are due (core-91).
- **Tests:** `memory/pressure-flushes-small-tails.slow.js`, `TailMemory.PressureFlushesLargestTailsDownToAnEighthOfTheLimit` and `TailMemory.PressureStartsFewFlushesWhileTheyStall`.
