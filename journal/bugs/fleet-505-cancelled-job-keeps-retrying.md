# A cancelled purge job erases databases two minutes later (fleet-505)

- **Found by:** an independent check (a model), on 77d28cda.
- **Symptom:** A job was cancelled while the link to its databases' region was broken. They accepted writes 30 s later, and were purged when the link returned.
- **Cause:** Each action retried for two minutes. The worker saw the cancellation, and only waited for its actions.
- **Fix:** The worker stops its actions when a checkpoint shows the end or another worker. Safety does not depend on that: each attempt reads the job itself (J4), so a worker whose checkpoint hangs retries nothing either. See [the design](../action-conditions.md).
- **Cost:** as in the design. A cancelled job no longer finishes the attempts in progress.
- **Tests:** `JobConditions.CancelledJobRetriesNothing` for each kind, and `ActionConditions.OwnerChecksTheSelectorAndTheJobAfterItsLastCommit`.
