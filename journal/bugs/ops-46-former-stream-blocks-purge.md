# A former stream blocked the purge of a damaged manifest (ops-46, open for a damaged trim mark or heartbeat)

- **Found by:** the independent check of the fixes of ops-42 to ops-45.
- **Symptom:** Each such purge got 500 `CORRUPT` if a region had changed its bucket under 0.2.0, or if a dead node's heartbeat or any trim mark was damaged.
- **Cause:** Sealing looked for a mark in its region's current bucket, not where it was listed. A down node's streams were taken from its heartbeat.
- **Fix:** Such a stream is sealed in the listed bucket. That bypasses the takeovers' cache, whose key is the stream id: if the bucket was copied, a takeover could get the older copy.
- **Cost:** An ordinary purge also seals a stream that has segments in a former bucket, which takes one lease wait.
- **Still open:** A damaged trim mark. An idle stream has no slots, so only its mark has the next slot, the window and the lease duration.
  Without it, a paused owner's stream cannot be sealed, or told from that of a process that has exited. Skipping the stream would bring back the lost write of ops-42.
  Existing seals prove nothing either, because they may fill deleted slots (T3). A stored proof of closure would be a new object, and would not cover a crashed idle node.
  Deleting the mark is no remedy (ops-70, ops-71).
- **Also open:** A down node's damaged heartbeat. Finding its streams by their trim marks alone lost a write (ops-70), and was reverted.
- **Tests:** The three scripts `ops-46`, of which two are expected to fail, and `Purge.KeepsADamagedManifestUntilADamagedTrimMarkIsRestored`.
