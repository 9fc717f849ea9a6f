# A store that rounds timestamps up misdated commits and revocations

**Found by.** A comparison with public recordings of Amazon S3, and a mock that behaves like them.

**Symptom.** Most forks at a timestamp lacked acknowledged writes, and most tokens issued after a revocation got 401.

**Cause.** `CommitClock` took `LastModified` for a lower bound of the store's clock.

**Fix.** [A timestamp is an interval](../clocks.md#a-timestamp-is-an-interval). The local and the simulated store round in both directions.

**Tests.** `ClockTest` in `tests/database`, `StoreTimestampTest`, and `tests/regressions/store/rounded-timestamps-keep-forks-and-tokens.js`.

**Cost.** On such a store, the response to a revocation or deletion takes up to 2.25 s, and garbage is collected up to 4 s later.
