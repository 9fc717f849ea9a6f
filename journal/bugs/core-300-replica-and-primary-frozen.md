# A replica and its primary miss the same pause (core-300)

- **Found by:** The [check of the fixes](../check-of-known-fixes.md), by reading the fix of known-22, of which this is a remainder.
- **Symptom:** Both nodes resume with all clocks unchanged, after a takeover. A read on the replica with a bound of 800 ms and `Wakedb-Request-Time-Ms` returned a value that had been replaced 1 s before.
- **Cause:** The client's time makes the replica ask for a new proof. Its probe has the replica's own late time, which the primary's old lease covers.
- **Fix:** The probe's reply names the end of the primary's lease. The replica forwards a read whose time, less its bound, is later ([options](../clocks.md#the-senders-time)).
- **Test:** `tests/regressions/freshness/request-time-exposes-shared-pause.slow.js`, and `HiddenPause.ReplicaUsesALaterProbeOnlyIfThePrimarysLeaseCoversTheRequestTime`.
