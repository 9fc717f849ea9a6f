# A request past the connection limit was never cancelled

**Found by.** The independent check of the clients.

**Symptom.** On a full node, a write with a baton committed 1.5 s after its client had disconnected, and another after a pause of 11 s.

**Cause.** The path for excess connections called the handler directly. A drain did not count such a request either.

**Fix.** Both paths run a request through `RunExchange`, after the same check of its age.

**Tests.** `tests/regressions/streams/request-past-connection-limit-is-cancelled.slow.js`.

**Cost.** One more fiber for such a request.
