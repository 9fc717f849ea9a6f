# After an interim response, the next request through nginx hung (spec-501)

- **Found by:** an independent check (a model).
- **Symptom:** The `COMMIT` after a request of over 4 minutes waited for `http_idle_timeout`, and its transaction was lost.
- **Cause:** nginx takes 102 for the final response, and relays the rest as its body until the node closes the connection.
- **Fix:** The node closes it after the final response. A browser gets no interim response, because nginx resets its HTTP/2 stream after one.
- **Tests:** `HttpServer.SendsInterimResponsesOnlyToFetch`, `streams/request-follows-interim-response.slow.js` with its model of nginx.
- **Cost:** One new connection for each such request.
