# One commit under a fast clock misdated all later ones

**Found by.** The independent check of the core.

**Symptom.** After one commit on a node that was a day ahead, a restore to a timestamp succeeded without 100 earlier commits of a correct node.

**Cause.** Commit times never fall, because the history is searched by them. So all commits of the next day had the wrong commit's time.

**Fix.** Partial. A timestamp is refused if the commit after it is dated more than 30 s in the future. Tokens are unaffected.

| Rejected | Reason |
|---|---|
| Limiting a commit's time to the store's clock plus a lead | With a slow store clock, or after a hidden pause, commits are dated too early, and a restore includes later ones. Two clocks have no majority. |
| Recognizing raised times by their equality | They can be any number of entries after the target, or in the log tail. |
| Storing the misdated intervals in the manifest | It needs a format change, and still misses the commits that a takeover recovers. |

**Tests.** `tests/regressions/restore/fast-clock-gives-no-early-state.slow.js`.

**Cost and limits.** A smaller lead, or a request after the wrong time has passed, still selects a state that is too early
(`tests/regressions/open/core-16-small-clock-lead-misdates-later-commits.js`).
