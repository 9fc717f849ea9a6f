# One commit under a fast clock misdated all later ones

**Found by.** The independent check of the core.

**Symptom.** After one commit on a node that was a day ahead, a restore to a timestamp succeeded without 100 earlier commits of a correct node.

**Cause.** Commit times never fall, because the history is searched by them. So all commits of the next day had the wrong commit's time.

**Fix.** A node whose clock is ahead of the store's and its peers' [commits nothing](../clocks.md#a-fast-node-owns-nothing). The first fix only refused a timestamp if the commit after it is dated
more than 30 s in the future, which missed a smaller lead and every request after the wrong time had passed. That check stays for the commits of earlier releases.

| Rejected | Reason |
|---|---|
| Limiting a commit's time to the store's clock plus a lead | With a slow store clock, or after a hidden pause, commits are dated too early, and a restore includes later ones. Two clocks have no majority. |
| Recognizing raised times by their equality | They can be any number of entries after the target, or in the log tail. |
| Storing the misdated intervals in the manifest | It needs a format change, and still misses the commits that a takeover recovers. |

**Tests.** `ClockTest` in `tests/database`, the simulation's `wall_clock_jump`, and `fast-clock-commits-nothing.slow.js` and `fast-clock-gives-no-early-state.slow.js` in `tests/regressions/restore`.

**Second fix.** With three or more nodes, [a majority of the clocks dates each commit](../clocks.md#a-majority-dates-commits), which corrects a lead within `max_clock_lead`.
`ClockTest.MajorityOfNodesDatesTheCommitsOfAWrongClock` and `OneWrongPeerDoesNotMisdateCommits` show it.

**Limits.** With one or two nodes, a lead within the store's rounding cannot be told from a right clock, or from a slow peer. A fast majority looks like a slow minority.
A fast store could be outvoted, but retention ends by the earlier of the store's and a node's clock, so commits must not be dated before the store's time while all nodes may be slow. Those two runs look the same to every node.
`open/core-16` shows the first case.
