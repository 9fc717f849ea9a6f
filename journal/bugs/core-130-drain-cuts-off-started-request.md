# A draining node started a request and exited before it answered (core-130)

- **Found by:** the independent check of the core.
- **Symptom:** During a shutdown, a write on an open keep-alive connection committed, and its client got a connection reset.
- **Cause:** `DrainConnections` returned once no handler ran, and left idle connections open. Only the destructor set `is_stopped`, so requests still started during `DrainCalls` and the last heartbeat, and nothing waited for them.
- **Fix:** The drain sets `is_stopped` and waits again. A connection counts its handler *before* it reads that flag, or another worker's request could pass between the two. A later request gets 503.
- **Tests:** `HttpServer.IdleConnectionStartsNoRequestAfterADrain`, and `tests/regressions/failover/drain-answers-every-started-request.slow.js`.
