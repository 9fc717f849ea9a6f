# A staleness bound in a transaction was ignored beside a bound of 0 (core-22)

- **Found by:** the independent check of the core.
- **Symptom:** In an open transaction, a read with `max_staleness_ms=100` missed a write from 2 s earlier, if its request had a statement without a hint or its token's issuer had a fast clock.
- **Cause:** A request had one bound, the minimum of all. But for an open transaction, 0 is the weakest bound.
- **Fix:** As for [core-21](core-21-authentication-bound-aborts-transaction.md), the snapshot has its own bound: the lowest nonzero one of the reads before the transaction's end.
  A WebSocket's open cursor, which also lowered the bound to 0, no longer affects it either.
- **Cost:** A bounded statement can be classified once more.
- **Tests:** `freshness/bound-holds-when-lowered-to-zero.js` and `tests/server/snapshot_age_test.cc`.
