# A bound of 0 disabled the header's bound after a failed COMMIT (core-60)

- **Found by:** the independent check of the core. It is the remainder of client-100.
- **Symptom:** With a token whose `iat` was 2 s ahead of the node, a read behind a failed `COMMIT` returned a snapshot from 1 s earlier despite `Wakedb-Max-Staleness-Ms: 100`.
  A comment with a bound of 0 anywhere in the request had the same effect.
- **Cause:** Such a read was checked against the bound that routes the request. Both had lowered it to 0, which accepts any snapshot.
- **Fix and cost:** See [client-91](client-91-unhinted-read-aborts-transaction.md). The header's bound reaches the primary unchanged.
- **Tests:** `freshness/header-bound-holds-with-token-clock-skew.js` and `tests/server/snapshot_age_test.cc`.
