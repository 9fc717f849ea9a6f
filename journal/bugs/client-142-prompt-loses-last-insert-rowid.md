# The prompt loses `last_insert_rowid()` after a failed request (client-142, open)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A statement that is repeated after a node's restart stores 0 for `last_insert_rowid()`.
- **Cause:** `SqlSession::SendPipeline` drops its baton after any failure, although the stream could resume.
- **Why it is open:** The shell's handling of lost transactions and PRAGMA values depends on the dropped baton, and a baton is reusable only if its request has not run. No fix was tried.
- **Test:** `open/client-142-*`, which is expected to fail.
