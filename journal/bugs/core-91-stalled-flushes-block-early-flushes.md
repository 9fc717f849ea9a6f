# Stalled flushes to another region stop all early flushes (core-91)

- **Found by:** the independent check of the memory fixes.
- **Symptom:** The former bucket of three moved databases refused PUTs. The node reached 486 of 512 MiB, and refused 1,131 of 4,800 writes to databases in its own bucket.
- **Cause:** The three flushes used the whole budget of early flushes, 1/64 of the limit (core-72).
- **Fix:** Flushes to the local bucket and to remote ones each have that budget, like the permits of core-75. A timeout was rejected: during an outage it would keep starting flushes (core-40).
- **Results:** The node ends at 380 to 388 MiB and refuses nothing.
- **Cost:** Early flushes can use twice the buffers.
- **Limits:** Flushes that stall for only some databases of the local bucket still use its budget, and all remote buckets share one. The other tails then flush when they are due.
- **Test:** `memory/early-flushes-survive-stalled-bucket.slow.js`.
