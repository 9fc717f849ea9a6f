# A staleness bound had no margin for the clock's rate

**Found by.** The independent check of the core.

**Symptom.** A cut-off replica whose clock was 8% slow served a read with a bound of 10 s without a write of 10.8 s earlier.

**Cause.** It compared its local age with the whole bound. Only the lease wait applied the margin of 10%.

**Fix.** A copy's age on its own clock may be 90% of the bound.

**Tests.** `tests/regressions/freshness/bound-holds-on-slow-clock.slow.js`. Its first version slowed only the monotonic clock, and passed
because the replica took the growing offset for a hidden pause. It now slows all clocks, and requires a served read.

**Cost.** A replica needs an 11% larger bound to answer at once.
