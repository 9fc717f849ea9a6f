# A serverless connection failed forever after it lost a temporary table (client-25)

- **Found by:** the independent check of the fix of client-01.
- **Symptom:** 5 of 5 reads failed. With 0.2.0, one did.
- **Cause:** Errors in a 200 response make the driver keep a baton, also one that can never resume. A baton without a checkpoint did not say
  whether its client has a transaction, so every such client was treated as having one.
- **Fix:** That baton has `is_autocommit`. `STREAM_EXPIRED` is a status once no statement of a transaction can follow: outside one, or for its `ROLLBACK`.
  A 200 response with a null baton was rejected: the driver would keep `inTransaction` true, and then omit the `BEGIN` of its next `batch()`.
- **Related cases:**
  - `libsql` keeps its baton after a status, so it could not leave such a stream, and a refused `ROLLBACK` left its transaction open as in client-16.
    Its `ROLLBACK` ends with `close`, and now succeeds without the stream.
  - A 504 inside a transaction made `@tursodatabase/serverless` autocommit the rest. It was possible for a `RELEASE`, for `ROLLBACK TRANSACTION TO`, and for
    any statement of a stream with temporary objects. It now arrives in a 200 response, unless the request has a `COMMIT`, `END` or `ROLLBACK`.
  - An error in a 200 response had no commit token on a resumed stream, or if the baton had no checkpoint. After a cursor that failed midway, it had
    an older token than that cursor's header. The stream now records the token of a checkpoint and of a cursor's head, and a baton without a checkpoint has the token.
- **Tests:** `tests/regressions/drivers/serverless-recovers-from-lost-temporary-table.js`. In `HttpStreamLifetimeTest`: `LostTemporaryObjectsEndTheStreamOnceNoTransactionIsOpen`,
  `RollbackThatClosesItsStreamSucceedsWithoutACheckpoint` and `UnknownOutcomeInATransactionKeepsTheBaton`, which all check the token too.
- **Cost and limits:** The two fields need format level 3. Until a cluster reaches it, the connection recovers only at a `ROLLBACK`.
