# Stalled flushes in the local bucket block other early flushes (core-112, open)

- **Found by:** an independent check of the memory fixes.
- **Symptom:** The layer PUTs of three databases failed. The node reached 486 of 512 MiB, and refused about 1,150 of 4,800 writes to other databases, and wakes for over 25 s.
- **Cause, by reading:** The stalled flushes use the whole budget that `FlushLargestTails` has for the local bucket.
- **Why it is open:** It was found shortly before the release, and no fix was tried.
- **Test:** `open/core-112`, which is expected to fail.
