# The purge of a damaged manifest sealed a healthy stream (ops-47)

- **Found by:** the independent check of the fixes of ops-42 to ops-45.
- **Symptom:** With heartbeats delayed by 50 or 300 ms, 15 of 15 purges sealed the owner's new stream. The node opened another, and no client saw an error.
  The stream of a starting node in another region was sealed too.
- **Cause:** `OpenStreamBeside` stored the trim mark before the heartbeat named the stream, and `FenceUnknownOwner` listed it in between.
- **Fix:** The heartbeat names a stream first. Release 0.2.0 keeps the old order, so the purge also lists the trim marks before the nodes, and then sees such a node.
  A later stream needs no fence: its claim and the purge's tombstone replace the same ETag. `specs/damaged_manifest.pml` checks that order.
- **Cost:** The GET for a new stream's first lease no longer overlaps the heartbeat's PUT. A heartbeat can name a stream that has no trim mark, and so no database.
  If that node crashes in between, the purge of a damaged manifest fails until it restarts (ops-70).
- **Tests:** The two scripts `ops-47`, that of the starting node also with `MIXED=1`.
  The new order changes every simulated run. `Collection.ForkThatReplacedItsInheritedLayersReleasesItsPin` depended on its seed: 3 of 40 failed before the fix, and 2 after it.
  It now waits for a collection after the pin is gone, and none of the 40 fails.
