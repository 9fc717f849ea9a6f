# Runahead shifted the recorded times (cache-501)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** After a page miss, a concurrent transaction conflicted without another writer, or committed a `started_at` after its `finished_at`.
- **Cause:** The speculative clone read the clock through the program's `InputSource`, which recorded or consumed an entry.
- **Fix:** The clone reads the node's clock. Times are matched per statement, and a call without an entry gets the preceding time instead of the current one.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.TransactionInputs.RunaheadNeitherRecordsNorConsumesATime`, `TriggerThatFiresInOneExecutionShiftsNoInput` and `TimeOfATriggerThatFiresOnlyAtCommitPrecedesLaterTimes`.
