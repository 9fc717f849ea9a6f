# A slow node dated its commits up to 2 s early (R9)

- **Found by:** an independent check (a model).
- **Symptom:** With a node 60 s slow, 13 of 84 forks at a timestamp had writes of up to 1 s after it.
- **Cause:** Such a node dated commits by the lower bound of the store's clock, which is up to 2 s early if the store rounds to seconds.
- **Fix:** [A majority of the nodes' clocks](../clocks.md#a-majority-dates-commits) raises the time, to within a round trip.
- **Cost and limits:** Three atomic loads per commit. With fewer than three nodes the error remains: a peer that is later, but within the store's interval, may be the wrong one, and following it would drop acknowledged writes from a fork.
- **Test:** `ClockTest.MajorityOfNodesDatesTheCommitsOfAWrongClock`.
- **Script of the remainder:** `open/R9`.
