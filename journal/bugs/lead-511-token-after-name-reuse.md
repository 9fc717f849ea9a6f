# A stream refused the token of its name's next database (lead-511)

- **Found by:** an independent check (a model).
- **Symptom:** Every request with a valid `Wakedb-Min-Token` got 400, on a stream that had read the deleted database.
- **Cause:** The session found two database ids, and blamed the request's token without asking.
- **Fix:** It first sends an empty read with its own token. If the primary refuses that, the stream gets its one `STREAM_EXPIRED` and drops the token. Routing the program itself with either token could run it although the other is wrong.
- **Test:** `streams/stream-accepts-token-after-name-reuse.js`.
- **Cost:** One round trip to the primary, for a request that fails anyway.
