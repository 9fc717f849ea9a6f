# The baton of a detached stream could be used twice (client-50)

- **Found by:** the independent check of the clients.
- **Symptom:** After a lost response, a proxy's repetition of the next write of `libsql` ran again.
- **Cause:** That baton named no node, so none recorded its use.
- **Fix:** Outside a transaction, it names an unused stream number of the node that issues it.
- **Tests:** `tests/regressions/streams/detached-baton-runs-write-once.js`, `RollbackBehindAnUnreadCursorReleasesTheWriteLock`.
- **Cost and limits:** The baton of a stopped node or of a lost transaction can still be used twice. The second needs a request that starts with `ROLLBACK`.
