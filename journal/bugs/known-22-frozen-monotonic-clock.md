# A primary whose monotonic clock stood still served stale reads

**Found by** the review of the project's records. With a pause hidden from the monotonic clock, the resumed primary answered linearizable reads from before a takeover.

**Cause.** A lease ended only by the monotonic clock.

**Fix.** It also ends when the wall clock has advanced by its duration. That only shortens leases, so the protocol's models still apply. If both clocks stand still, or the wall clock is corrected only some time after the resumption, no local evidence of the pause exists. Only a store request after each read's arrival would cover that, which is what leases exist to avoid.

**Tests.** `known-22` in `tests/regressions/slow`. `TakeoverRaceTest` now lets the wall clock drift with the monotonic one, or it would no longer test the margin.

**Cost.** One more clock read per lease check. A forward step of the wall clock delays reads until the next renewal, about 200 ms.

**A pause that both clocks miss** is covered if [the request carries its sender's time](../clocks.md#the-senders-time). For other requests it has no fix that keeps leases. Take two runs in which a read reaches the primary within its lease: in one the
machine never paused, and in the other it paused, was taken over, and resumed with the read first in its input. Memory, clocks and input are
equal, so the node acts alike in both. It is right in the second only if it also waits for the store or another node in the first, which
would give every linearizable read a store request, and end reads with a bound on replicas. `tests/regressions/open/known-22-both-clocks-frozen.js` shows it.

**A way without leases.** `trust_leases = false` [proves each read by a store request](../clocks.md#without-leases). `HiddenPause.PrimaryThatTrustsNoLeaseServesNoStaleRead` covers awake databases and retained claims, and `ReplicaThatTrustsNoLeaseServesNoStaleRead` replicas.
As the default it failed by measurement: a warm read took 35.0 ms instead of 2.6 ms. The open script therefore still fails with the default settings.
