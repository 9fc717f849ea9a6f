# The upload of a `libsql` transaction counted as a pause (client-301)

- **Found by:** The [check of the fixes](../check-of-known-fixes.md), before the release, by reading the bound of [driver-01](driver-01-lost-rollback.md).
- **Symptom:** A transaction that never paused inserted 400 KB per row over a link of 16 Mbit/s. It was rolled back after 39 of 60 rows, which release 0.3.0 commits.
- **Cause:** A wait lasted from a response's creation until the next request's body was read, and was compared with the shortest wait, that of a small request.
- **Fix:** A wait is no pause while the bytes of that response and request explain it at 1 Mbit/s. `max_libsql_wait_time` still applies.
- **Rejected:** Ending the wait at the request's first byte. A proxy that buffers bodies, a node that forwards the request, and a socket buffer that takes the whole response all hide the transfer.
- **Cost:** After a lost `ROLLBACK`, an application that keeps writing over 1 Mbit/s is stopped only by its next `BEGIN` or by `max_libsql_wait_time`.
- **Tests:** `tests/regressions/drivers/libsql-upload-is-no-pause.js` and `StreamUrlTest.WriteTransactionOfLibsqlHasLimitedWaits`.
