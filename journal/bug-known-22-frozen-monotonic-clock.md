# A primary whose monotonic clock stood still served stale reads

**Found by** the review of the project's records. With a pause hidden from the monotonic clock, the resumed primary answered linearizable reads from before a takeover.

**Cause.** A lease ended only by the monotonic clock.

**Fix.** It also ends when the wall clock has advanced by its duration. That only shortens leases, so the protocol's models still apply. If both clocks stand still, or the wall clock is corrected only some time after the resumption, no local evidence of the pause exists. Only a store request after each read's arrival would cover that, which is what leases exist to avoid.

**Tests.** `known-22` in `tests/regressions/slow`. `TakeoverRaceTest` now lets the wall clock drift with the monotonic one, or it would no longer test the margin.

**Cost.** One more clock read per lease check. A forward step of the wall clock delays reads until the next renewal, about 200 ms.
