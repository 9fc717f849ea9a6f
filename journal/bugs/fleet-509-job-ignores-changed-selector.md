# A purge job erases a database that no longer matches its selector (fleet-509)

- **Found by:** an independent check (a model), on 77d28cda.
- **Symptom:** A job purged by the label `account=closed`. An account was reopened and written before the job reached it, and was purged with that write.
- **Cause:** An action was conditional only on the database's id.
- **Fix:** rule D5. The selector is checked on the manifest that the CAS replaces, also by an owner, and on the deleted manifest if another request has deleted the database. A migration checks it when it starts. A database that does not match is skipped, and counts as done.
  A patch can change what its own selector matches, so a manifest that already has the settings passes: the next attempt must still end the epoch and schedule the expiry.
- **Cost:** as in [the design](../action-conditions.md). A purge job fails for a manifest that was damaged after its selection, as it did for one that was damaged before.
- **Tests:** `JobConditions.SkipsADatabaseThatNoLongerMatches` for each kind, `ActionConditions.PatchThatChangesItsOwnSelectorIsFinishedByTheNextWorker` and `simulation.detects_unchecked_selector`.
