# A comment never lets a replica answer `@tursodatabase/serverless` (client-115, open)

- **Found by:** the independent check of the clients.
- **Symptom:** `all()` and `get()` with a staleness comment always go to the primary. No answer is wrong.
- **Cause:** The driver appends `SELECT 1` without a comment, which makes the request linearizable.
- **Why it is open:** Exempting that step would expose these reads to the remainder of [client-113](client-113-failed-request-loses-session-token.md), a wrong answer. No fix was tried.
- **Workaround:** Set the bound in `requestHeaders`.
- **Test:** `open/client-115-*`.
