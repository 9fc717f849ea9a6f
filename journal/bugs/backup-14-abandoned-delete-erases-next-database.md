# An abandoned deletion erased the name's next database

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** A node resumed from a pause, and executed a `DELETE ?purge=true` whose client had left 30 s earlier.

**Cause.** Administration requests never tested their connection.

**Fix.** A deletion, purge, restore, revocation or `PATCH` tests it after reading the state that it replaces, without `cancellation_delay`. `DELETE`
also takes `?id=`. The first attempt still failed, because the audit log's wrapper of the exchange did not forward the disconnect token.

**Tests.** `tests/regressions/restore/abandoned-deletion-spares-next-database.slow.js`. `LateRequest.*`.

**Cost.** A client that closes only its output gets an error for these requests.
