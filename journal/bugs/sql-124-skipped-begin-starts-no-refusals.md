# A `BEGIN` that a failed sequence skipped started no refusals (sql-124)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** The sequence `SELECT 1; BEGIN;` with a NUL character failed. The request's next `INSERT` autocommitted despite a later `ROLLBACK`.
- **Cause:** Only the statement at which a sequence failed counted as a failed `BEGIN`. Any error before the `BEGIN` had this effect.
- **Fix:** `LeavesTransactionOpen()` scans the skipped text, and the refusals start if that would have left a transaction open.
- **Cost:** One scan of a failed sequence. If it reuses its outermost savepoint's name inside another savepoint, later statements can be refused needlessly.
- **Tests:** `streams/skipped-begin-starts-refusals.js`. `AFailedSequenceRefusesTheTransactionThatItWouldLeaveOpen` compares 343 scripts with SQLite.
