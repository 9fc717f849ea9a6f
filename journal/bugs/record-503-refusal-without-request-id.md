# The last 503s of a drain had no request id (record-503)

- **Found by:** an independent check (a model).
- **Symptom:** "the server has stopped" lacked `Wakedb-Request-Id`.
- **Cause:** The HTTP server formats that refusal itself, and omitted the id that it had assigned.
- **Fix:** It adds the id, at no cost. The refusal is counted in `wakedb_http_rejected_requests_total`, and still has no log line.
- **Test:** `HttpServer.RefusalAfterADrainHasARequestId`. The original script meets that refusal only by chance.
