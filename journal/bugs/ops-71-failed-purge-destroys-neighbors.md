# The purge of a damaged manifest destroyed its owner's other databases (ops-71)

- **Found by:** the independent check of the fixes of ops-41 and ops-46 to ops-48.
- **Symptom:** With the running owner's trim mark damaged too, the purge got 500, and the node's other databases became `CORRUPT`. A damaged segment had that effect after a 200.
- **Cause:** The purge stopped the stream. That discarded the neighbors' commits in memory, and their takeover needed the damaged object.
- **Fix:** The owner refuses if it cannot read its mark. It then releases the stream's other primaries, and stops the stream only if that succeeds.
  It skips a neighbor whose manifest is damaged, because two such databases would block each other's purge.
- **Cost:** One GET and one release per awake neighbor, instead of a takeover. The purge gets 503 if a release takes over a minute. A neighbor that wakes again meanwhile still fails over.
- **Tests:** The two scripts `ops-71`.
