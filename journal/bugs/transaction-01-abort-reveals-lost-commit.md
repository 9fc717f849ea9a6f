# An abort reveals an unconfirmed commit (transaction-01, fixed)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** A statement fails with the same error on the head and on the confirmed state, but rolls its transaction back only on the head. The next statement gets `SQLITE_ABORT` at once, although the commit that caused it can still be lost.
- **Cause:** An aborted transaction releases its snapshot and write set. The validator took the next program's LSN from those, so it saw no unconfirmed state.
- **Fix:** A response leaves early only if the binding still holds the state that the program has seen.
- **Cost:** The error that aborts a transaction waits for the previous commit.
- **Tests:** `transactions/abort-reveals-no-lost-commit.js`.
