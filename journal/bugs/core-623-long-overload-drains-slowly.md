# A long overload of large commits outlasts its cause (core-623)

- **Found by:** the author of the fix of `core-621` (a model), with a burst of 40 s instead of 3 s.
- **Symptom:** With commits of 1 MB on eight nodes, none succeeded in the 20 s after it. Flushes had attempted 379 MB, and slots 304 MB for 153 MB.
- **Causes:** A flush's PUT timed out unless it got 5 MB/s, and was sent again: 70 of 72 attempts failed. And the log took the latency of the saturated link for the store's round trip, so its window and its queue grew with that latency.
- **Fix:** [The timeouts follow the measured speed, flushes yield to commits, and a small PUT bounds the round trip](../log-congestion.md#flushes-in-a-long-overload). Commits no longer stop, and none fails from 15 s after the burst, or from 10 s in one run of two.
- **Still open:** They take seconds for at least 40 s, while the link carries the flushes of the burst's commits. So the script still fails.
- **Cost:** Flushes are later while large commits are slow. After slow uploads, a lost PUT of a flush is repeated after up to 60 s. A saturated link refuses large commits sooner.
- **Tests:** `store.UploadPacerTest.*`, `log.LogCongestionTest.SaturatedUplinkIsNotTakenForASlowStore`, `simulation.Quick/OverloadTest.EndsAfterItsTrigger/Commits1MBBurst40s`, and `open/core-623` for the rest.
