# An unhinted read gets the bound of a later read (client-91, open)

- **Found by:** the independent check of the clients. It is the remainder of sql-113, a regression of the fix of core-22.
- **Symptom:** In a deferred transaction with an old snapshot, a batch of an unhinted read, a write and a bounded read gets 400 and is rolled back. No answer is wrong.
- **Cause:** `CheckStep()` applies the request's single `max_snapshot_age` to every read of the snapshot.
- **Why it is open:** It needs a bound per step, also in forwarded requests. Ignoring the bounds after a write is unsafe, because a write can fail or change only a temporary table. No fix was tried.
- **Workaround:** Send the bounded read in its own request.
- **Test:** `open/client-91-unhinted-read-aborts-transaction`.
