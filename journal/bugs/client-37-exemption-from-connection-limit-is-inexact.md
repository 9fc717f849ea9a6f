# The exemption from max_connections was inexact (client-37)

- **Found by:** the independent check of the client fixes. No release has the exemption.
- **Symptom:** Past the limit, a `ROLLBACK` with `Expect: 100-continue` got 503, and a WebSocket upgrade whose body named a baton got 101.
- **Cause:** The check read no body that the client withheld, and ignored the method.
- **Fix:** A GET is not exempt, and the server asks for the body first.
- **Tests:** `tests/regressions/streams/connection-limit-exempts-only-batons.js`.
- **Cost:** A client with that header starts to upload a request that is then refused.
