# A failed COMMIT held its session for 5 minutes (simulation-02)

- **Found by:** the simulation, with seed 95633819 on 77d28cda.
- **Symptom:** With `max_bound_sessions = 1`, a node refused every transaction long after the faults.
- **Cause:** After a failed `COMMIT`, the session keeps its connection so that a `ROLLBACK` succeeds. It was outside a transaction, so it got the timeout of temporary objects.
  Here the `COMMIT` arrived after a partition, when its sender had given up. Such a session also prevents sleep, a hand-back and a relocation.
- **Fix:** It expires like a transaction. The receiving node then answers a `ROLLBACK` itself, and runs any other program on a new connection.
- **Tests:** `database.ConcurrentTransaction.FailedCommitHoldsItsSessionNoLongerThanATransaction`.
