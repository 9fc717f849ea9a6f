# A read got 404 after its database was undeleted (core-19)

- **Found by:** seed 82038332, the only failure among 100,000 simulation seeds from 82000000 on `87c04b6`. It was not reproduced on real processes.
- **Symptom:** A read that was sent 0.3 s after an undeletion had returned got `NOT_FOUND`, "was deleted during the request". Later requests succeeded.
- **Cause:** The read had no freshness bound, and waited for a stalled claim of the deleted database. R6 then refused it
  with a code that is not retryable, although the name already had its next database. A cursor's stream also kept the deleted database's token.
- **Fix:** A read is checked before its head is sent or its token recorded, and that refusal is retryable.
  Making every such refusal retryable was rejected: a cursor whose database is deleted between two chunks must still end with `NOT_FOUND`.
- **Cost:** A read that overlaps a deletion can get 503 once before it gets 404.
- **Tests:** `Revocation.ReadOfADeletedDatabaseIsRetryableBeforeItsFirstRows`, and the seed as `simulation.ReadAfterUndeletion`.
