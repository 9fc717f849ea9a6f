# A failed ROLLBACK hid a conflict (client-602)

- **Found by:** an independent check (a model).
- **Symptom:** Behind a load balancer, `transaction()` of `@tursodatabase/serverless` threw "no transaction is active" in place of `SQLITE_BUSY_SNAPSHOT`.
- **Cause:** Only the stream's connection knew that a `COMMIT` had just failed. A stream that moves or resumes has another one. On one node, the driver's probe after `run("COMMIT")` counted as the next statement.
- **Fix:** In both cases the stream accepts a `ROLLBACK` as its next statement.
- **Tests:** `DriverGuardsTest.OneRollbackSucceedsAfterAConflictOnAnyNode`, `drivers/serverless-reports-conflict-through-balancer.js`.
- **Cost:** A needless `ROLLBACK` that moves its stream succeeds, as one without a baton already did.

The phase `kEndedInDoubt` would have carried this in the baton, but a repeated `COMMIT` would then get `OUTCOME_UNKNOWN` after a known conflict. A new phase would work only from format level 5 on.
