# The only client of a database always got a conflict (txn-504)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** Under `transaction_mode = concurrent`, a plain `BEGIN` that had to take the write lock conflicted if its stream had `PRAGMA query_only`, or had read `PRAGMA page_count` of an empty file.
- **Cause:** The upgrade rewrote the `BEGIN` to `BEGIN IMMEDIATE`, which SQLite refuses in the first case, and which creates page 1 in the second.
- **Fix:** The original statement runs, and `ExecutionContext::locks_at_begin` takes the lock without SQLite. That also covers a first request that needs the lock. `MakeBeginImmediate` is deleted.
- **Cost:** None.
- **Tests:** `database.TransactionUpgrade.*`.
