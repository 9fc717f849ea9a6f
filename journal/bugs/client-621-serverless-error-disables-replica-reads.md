# After one error, @wakedb/serverless failed its bounded reads during a partition (client-621)

- **Found by:** an independent check (a model), before the package's first release.
- **Symptom:** After a write had failed during a partition, reads with a bound of 10 minutes failed too. The stock driver got them from the replica.
- **Cause:** Any error made the next read linearizable. That read failed and so did the same to the next one, until the partition ended. A `transactionAsync()` whose `BEGIN` failed had the same effect.
- **Fix:** An error does so only if the stream has no URL, which keeps its token, and a transaction only if it has begun.
- **Test:** `drivers/serverless-wrapper-reads-replica-after-error.slow.js`.
- **Cost:** None. A read after a transaction that has begun still needs the primary.
