# A batch with stored SQL commits and gets `OUTCOME_UNKNOWN` (core-120, open)

- **Found by:** an independent check of the last fixes. It is a regression, by reading of the fix of ops-135.
- **Symptom:** On an idle node of 256 MiB, an HTTP `batch()` of `@libsql/client` with 5,500 to 7,000 copies of a statement of 4,900 characters commits, but its response is dropped. With 1 GiB and four clients, 6 of 80 batches did so.
- **Cause, by reading:** `HranaHttpEndpoint::Request::sql_reservation` holds four times the expanded SQL until the response is sent, and is never marked resident. The response then exceeds the database's share.
- **Why it is open:** It was found shortly before the release, and no fix was tried. One could reduce the reservation to the expanded size after `ResolveSqlTexts`, and mark it resident.
- **Test:** `open/core-120`, which is expected to fail.
