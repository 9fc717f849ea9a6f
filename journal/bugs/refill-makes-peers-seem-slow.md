# The refill of a lost disk, or a lack of CPU time, made peers seem slow

- **Found by:** a run of [the whole peak](../whole-peak-on-disks.md#what-remains) in which a node lost its disk.
- **Symptom:** That node had 38% of the slowest 1% of the wakes. It missed its disk 2,400 times a second, and read only 590 times a second from peers.
- **Cause:** The refill's copies filled the link, so queries' reads from peers timed out and went to the store. Those timeouts also included the node's own waits for a CPU.
- **Fix:** 4b247ee1 copies one chunk at a time while queries read from peers, and leaves the node's own delays out of a read's duration. See [the design and its costs](../replaced-disk.md).
- **Tests:** `PeerCache.TheRefillOfALostDiskYieldsToTheQueriesThatReadFromAPeer`, `PeerCache.ANodeThatLacksCpuTimeKeepsReadingFromItsPeer` and `CacheStore.ANodeThatLacksCpuTimeKeepsReadingFromIt`.
