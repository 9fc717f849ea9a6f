# A replica and its primary miss the same pause (core-300, open)

- **Found by:** The [check of the fixes](../check-of-known-fixes.md), by reading the fix of known-22, of which this is a remainder.
- **Symptom:** Both nodes resume with all clocks unchanged, after a takeover. A read on the replica with a bound of 800 ms and `Wakedb-Request-Time-Ms` returned a value that had been replaced 1 s before.
- **Cause:** The client's time makes the replica ask for a new proof. Its probe has the replica's own late time, which the primary's old lease covers.
- **A possible fix, not built:** The probe carries the latest time of the requests that wait for it. One client with a fast clock would then delay the proofs of every reader on that link.
- **Test:** `tests/regressions/open/core-300-replica-and-primary-frozen.js`.
