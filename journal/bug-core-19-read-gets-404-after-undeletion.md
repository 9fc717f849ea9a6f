# A read gets 404 after its database was undeleted (core-19, open)

- **Found by:** seed 82038332, the only failure among 100,000 simulation seeds from 82000000 on `87c04b6`. It was not reproduced on real processes.
- **Symptom:** A read that was sent 0.3 s after an undeletion had returned got `NOT_FOUND`, "was deleted during the request". Later requests succeeded.
- **Cause, from the log and the code:** The read waited for a stalled claim of the deleted database. `CheckStreamingAccess` then refused it under R6,
  with a code that is not retryable, although the name already had its next database.
- **Attempt:** The seed passes if `RevocationTracker::CheckAccess` returns `kUnavailable`. That also changes the error of a cursor whose database stays deleted, and fails
  `Revocation.StopsAStreamingReadAtItsNextChunk` and `Revocation.StreamingReadOnAnUnreachableNodeStopsWithinTheMaximumDelay`, so it was not kept.
  The error should be retryable only before the first rows are sent.
- **Tests:** `simulation.ReadAfterUndeletion`. Any change of the code can make this seed miss the bug, so a fix needs a directed test.
