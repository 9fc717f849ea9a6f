# A draining node starts a request and exits before it answers (core-130, open)

- **Found by:** the independent check of the core.
- **Symptom:** During a shutdown, a write on an open keep-alive connection commits, and its client gets a connection reset.
- **Cause:** `DrainConnections` returns once no handler runs, and leaves idle connections open. Only the destructor sets `is_stopped`, so requests still start during `DrainCalls` and the last heartbeat, and nothing waits for them.
- **Why it is open:** It was found shortly before the release, and no acknowledged write is lost. No fix was tried. One could set `is_stopped` in `DrainConnections` and wait for the handlers again.
- **Test:** `open/core-130-*`, which is expected to fail.
