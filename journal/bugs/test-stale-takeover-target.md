# `history.lifecycle` could end without a takeover

- **Found by:** repeated runs on a loaded machine, in 1 of about 30.
- **Symptom:** `FAILED: no takeover happened`, without a violation.
- **Cause:** The test was wrong. It has time for one `kill`, and counts a takeover only if the first status after the kill names the dead node.
  That status can exceed its 2 s timeout, or follow a sleep, a move or the takeover itself. The nodes' logs of the failed run show a takeover.
- **Fix:** In that case, and until the first takeover, the fault runs again with a new target, three times at most. A takeover that exceeds its 20 s is not repeated.
- **Test:** With the first target of `kill` forced to a node that is not the owner, a run reports no takeover with one attempt, and counts one with the fix.
