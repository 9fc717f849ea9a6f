# On a slow store, each lost PUT stalled commits for up to 10 s (record-603)

- **Found by:** an independent tester (a model) of the fix of `core-621`. No release had it.
- **Symptom:** With 250 ms per request and 1% of the PUTs lost, the commit p99 was 8.4 s instead of 0.3 s.
- **Cause:** That store counts as congested, so no slot was hedged. A slot's latency included its lost attempt, so each loss tripled the next timeout.
- **Fix:** Only slots of 32 KiB or more get the longer timeouts and later hedges, and those follow the faster of two consecutive slots.
- **Tests:** `log.LogCongestionTest.LostPutsOfASlowStoreAreRepeatedSoon`, `overload/lost-puts-are-hedged.manual.js`.
