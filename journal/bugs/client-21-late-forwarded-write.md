# A forwarded write committed after its stream's later writes (client-21)

- **Found by:** the independent check of the clients.
- **Symptom:** A paused node resumed, and overwrote newer values.
- **Cause:** It executed buffered requests whose streams had continued elsewhere.
- **Fix:** Outside a transaction, the receiving node closes the stream on its old node and runs the write itself (`MoveStream`). Pause
  detection was rejected because it depends on timing.
- **Tests:** `tests/regressions/streams/late-forwarded-write-never-commits.slow.js`.
- **Cost and limits:** No further round trip. A write that a client sent directly to a paused node can still commit late.
