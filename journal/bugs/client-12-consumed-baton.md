# A lost forwarded response consumed its baton (client-12, core-08)

- **Found by:** the independent check of the clients, and the independent check of the core.
- **Symptom:** After 503 or 504, the only baton of the client was "already used".
- **Cause:** The stream's node consumed it before the response was lost.
- **Fix:** The forwarding node reports the loss (`ReportBatonEvent`), and the stream's node expires the stream, so the baton's checkpoint
  resumes it. Always accepting the previous baton was rejected: a used baton must be refused.
- **Tests:** `tests/regressions/streams/baton-survives-forwarding-timeout.js`,
  `tests/regressions/streams/baton-survives-forwarding-reset.js`.
- **Cost and limits:** The error waits up to 500 ms for that report. A 0.2.0 node ignores it.
