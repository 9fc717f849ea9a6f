# A replica whose monotonic clock stood still exceeded staleness bounds

**Found by.** The review of the fix for known-22, which covered only primaries.

**Symptom.** After a pause of 18 s that was hidden from the monotonic clock, 8 of 8 reads with a bound of 2 s missed a write of 2.5 s earlier.

**Cause.** The age of a proof of freshness was measured only by the monotonic clock.

**Fix.** `AcceptsFreshTime`, which decides for replicas, waking primaries and open transactions, refuses a proof from before the last forward
step of the wall clock against the monotonic one. A wall time stored when the proof arrives was rejected: the reply to a probe from before the
pause arrives after it.

**Tests.** `tests/regressions/freshness/replica-with-frozen-monotonic-clock-keeps-bound.slow.js`.

**Cost and limits.** Three clock readings per read with a bound. After a forward step above 20 ms, such reads are forwarded until the next probe,
and get 400 in a transaction whose snapshot is no longer the newest. [A pause that both clocks miss](known-22-frozen-monotonic-clock.md) shows only in [the sender's time](../clocks.md#the-senders-time).
