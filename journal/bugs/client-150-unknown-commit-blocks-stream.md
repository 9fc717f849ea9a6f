# A `COMMIT` with an unknown outcome blocked its stream (client-150)

- **Found by:** the independent check of the fix of client-140.
- **Symptom:** After such an `exec("COMMIT")` of `@tursodatabase/serverless`, every statement got `STREAM_EXPIRED` until the application sent `ROLLBACK`.
- **Cause:** That fix kept the baton of a stream whose transaction counted as lost.
- **Fix:** It was undone.
- **Test:** `HttpStreamLifetimeTest.UnknownOutcomeKeepsTheBatonUnlessItsRequestEndsTheTransaction`, which that fix had changed.
