# A hidden pause did not age the snapshot of a locking transaction (R8)

- **Found by:** the review of seed 187 of the simulation, which showed it for concurrent transactions.
- **Symptom:** After a pause that both of the primary's clocks had missed, a bounded read in an open transaction returned a snapshot older than its bound, although it carried `Wakedb-Request-Time-Ms`.
- **Cause:** The age came from the node's clocks alone. Comparing the client's time with the node's had been rejected, because a client with a fast clock would get 400.
- **Fix:** The binding keeps the client's time of the request that last found the snapshot current. The interval between two times of one client does not depend on its offset.
  That interval also includes the transit of the first request, so alone it would refuse a read after a slow `BEGIN`. The read is refused only if both comparisons exceed the bound: a fast client passes the first, and a slow transit the second.
  It uses the client's own header, because a forwarding node's time would mix two clocks.
- **Cost and limits:** 8 bytes per binding. A client that sends no time, or whose clock is behind by the length of the pause, shows no pause, as in [known-22](known-22-frozen-monotonic-clock.md).
- **Tests:** `HiddenPause.OnlyTheIntervalBetweenAClientsTimesAgesItsSnapshot` and `SlowTransitOfTheFirstRequestDoesNotAgeASnapshot`.
