# A drain timed out behind the limit on small flushes (stress-31)

- **Found by:** the independent stress check. It is a regression of the fix of [known-04](known-04-small-flushes-exceed-memory-limit.md).
- **Symptom:** A node at 380 of 512 MiB got SIGTERM after 3 MB writes to 100 databases, while layer PUTs took 1.5 s longer. It exited after 25 s with 39 to 52 databases unreleased.
- **Cause:** Each flush counted 18 MB, and those beyond the share had to fit below 78%. So one or two ran at a time.
- **Fix:** Small flushes free memory, so their buffers may take the node to 90%. One that waits does not shrink the cache.
- **Results:** That drain releases every database in 18 to 22 s.
- **Cost:** The sixty sleeps of known-04 peak at 214 of 256 MiB instead of 194. During a backlog of flushes, a large import, export, fork or compaction waits longer for memory.
- **Limits:** Free memory still bounds the rate of a drain. With a slower store, it leaves databases to a takeover.
- **Test:** `TransferLimitsTest.SmallFlushesUseMemory*`. The original script is not in the suite: a margin of 3 s is too small on a loaded machine.
