# A comment never lets a replica answer `@tursodatabase/serverless` (client-115)

- **Found by:** the independent check of the clients.
- **Symptom:** `all()` and `get()` with a staleness comment always go to the primary. No answer is wrong.
- **Cause:** The driver appends `SELECT 1` without a comment, which makes the request linearizable.
- **Fix:** That step requires nothing if the response has a [stream URL](../stream-urls.md). Without one, these reads could miss their connection's writes ([client-113](client-113-failed-request-loses-session-token.md)).
- **Test:** `drivers/serverless-comment-selects-replica.js`.
