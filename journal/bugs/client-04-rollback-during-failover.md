# A ROLLBACK failed during a failover (client-04, client-20)

- **Found by:** the independent check of the clients.
- **Symptom:** A `libsql` connection then got `STREAM_EXPIRED` permanently. A prepared `ROLLBACK` failed after any loss.
- **Cause:** `ROLLBACK` and its description needed the primary.
- **Fix:** The session answers both itself once the transaction is lost.
- **Tests:** `tests/regressions/streams/rollback-succeeds-during-failover.slow.js`,
  `tests/regressions/drivers/libsql-prepared-rollback-ends-lost-transaction.js`.
- **Cost and limits:** None.
