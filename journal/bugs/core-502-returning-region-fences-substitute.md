# A returning region sealed its healthy substitute's log (core-502)

- **Found by:** an independent check of 0.4.0 (a model), with a region that reached its bucket 500 ms before the other regions.
- **Symptom:** The substitute's open transactions got 504, also in the databases of its own region.
- **Cause:** `BlocksMove` took any unreachable owner outside the primary region for the leftover of a move, and counted the silence of the node's own outage.
- **Fix:** A substitute's claim names the region that it substitutes for, which never deposes it for being unreachable. The owner of a moved database is deposed only for silence outside the node's own outage (V3).
- **Cost:** A manifest field of format level 5. Below that level, a link that returns over 2 s after the store still causes the seal.
  A region that stays cut off now waits until its substitute has noticed its return, after up to 30 s, and has released the database.
- **Tests:** `FalseTakeover.ReturningRegionSparesItsSubstitute`, with lags of up to 50 s, `ReturningRegionSparesTheOwnerOfADatabaseThatWasMovedToIt` and `failover/returning-region-spares-substitute.manual.js`.
