# A bound of 0 disabled the same statement's bound in a transaction (sql-114)

- **Found by:** the independent check of SQL.
- **Symptom:** In an open transaction, a read with a bound of 100 ms in its comment and of 0 in the header, or the reverse, missed a write from 1 s earlier. `@wakedb/client` sends that header in every transaction.
- **Cause:** `ComputeFreshness()` took the minimum of a statement's bounds before it selected the lowest nonzero one.
- **Fix:** It tracks both minimums over the header and all comments.
- **Cost:** A comment with 0 no longer exempts a read in a transaction from its header's bound.
- **Tests:** `freshness/zero-header-keeps-comment-bound.js` and `tests/server/snapshot_age_test.cc`.
