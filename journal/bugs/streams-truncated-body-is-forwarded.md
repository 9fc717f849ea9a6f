# A request with a malformed HTTP body ran on another node

- **Found by:** the independent check of the fixes of the connection limit, as a lead.
- **Symptom:** A `COMMIT` whose JSON was complete, but whose HTTP body was not, got 400 on its stream's node and 200 through another.
- **Cause:** A node forwards a refused request so that the stream's node repeats the checks. That node cannot check the HTTP framing.
- **Fix:** Only a body whose end has been received is forwarded. The first fix exempted access errors, but the other node can accept a token that the first refused.
- **Tests:** `HttpStreamLifetimeTest.CompleteJsonInAMalformedBodyRunsOnNoNode` and `MalformedBodyIsNotForwardedAfterAnAccessError`.
- **Cost and limits:** The transaction of such a request ends at its `ROLLBACK` or its idle timeout.
