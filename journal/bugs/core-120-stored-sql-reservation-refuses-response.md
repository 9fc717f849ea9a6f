# A batch with stored SQL commits and gets `OUTCOME_UNKNOWN` (core-120)

- **Found by:** an independent check of the last fixes. It is a regression, by reading of the fix of ops-135.
- **Symptom:** On an idle node of 256 MiB, an HTTP `batch()` of `@libsql/client` with 5,500 to 7,000 copies of a statement of 4,900 characters commits, but its response is dropped. With 1 GiB and four clients, 6 of 80 batches did so.
- **Cause:** A request reserves four times its expanded SQL and its body. Both reservations counted beside the resident copies until the response was sent, so the response exceeded the database's share. A body of 24 MB without stored SQL failed likewise.
- **Fix:** After the program has run, `HttpResponder::ExecuteProgram` marks both resident, and reduces the first to the expanded size. Doing so directly after `ResolveSqlTexts` would leave the copies of a forwarded request unreserved.
- **Cost:** None. A response that does not fit by its own size still gets 504, as `docs/limits.md` states: for example that of 90,000 statements with 256 MiB.
- **Test:** `memory/stored-sql-leaves-room-for-response.slow.js`.
