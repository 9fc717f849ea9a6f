# Stalled flushes in the local bucket block other early flushes (core-112)

- **Found by:** an independent check of the memory fixes.
- **Symptom:** The layer PUTs of three databases failed. The node reached 486 of 512 MiB, and refused about 1,150 of 4,800 writes to other databases, and wakes for over 25 s.
- **Cause, by reading:** The stalled flushes use the whole budget that `FlushLargestTails` has for the local bucket.
- **Fix:** Early flushes have no budget of their own, and a tail whose flush fails no longer counts as freed. See [one memory budget](../memory-budget.md).
- **Test:** `memory/early-flushes-survive-stalled-databases.slow.js`.
