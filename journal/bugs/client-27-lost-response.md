# A libsql connection failed after a lost response (client-27)

- **Found by:** the independent check of the clients.
- **Symptom:** After one 502 from a proxy, each statement got "the baton was already used" for `stream_idle_timeout`.
- **Cause:** The driver keeps its baton after any error, and replaces it only from a 200 response.
- **Fix:** `HandleRefusedBaton` recognizes the driver by its `x-libsql-client-version` header. A read resumes the stream from the baton's checkpoint, which is the
  state that the client knows. A write could be a proxy's repetition of the lost request, so it is still refused, but in a 200 response with a new baton.
  Doing this for all clients was rejected, because Hrana requires that a used baton fails.
- **Tests:** `tests/regressions/drivers/libsql-recovers-from-lost-response.js`, `HttpStreamLifetimeTest.LibsqlContinuesAfterALostResponseWithoutRepeatingAWrite`.
- **Cost and limits:** If the next request is a write without a new `prepare()`, it fails once. A transaction is lost, and requires its `ROLLBACK`.
