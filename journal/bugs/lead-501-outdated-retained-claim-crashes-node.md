# An outdated retained claim aborted the node (lead-501)

- **Found by:** an independent check of 0.4.0 (a model), with a pause and then failing probes of the log.
- **Symptom:** A failed check in `AddClaim` at the database's next sleep.
- **Cause:** A wake from a cached manifest left the name's outdated claim in place.
- **Fix:** A name with a claim wakes only from that claim or from the stored manifest, and that path removes an outdated one. `AddClaim` also replaces an earlier entry, because forgetting a claim is always safe.
- **Tests:** `database.RetainedClaim.ThatWasTakenOverIsReplacedAtTheNextSleep`, `failover/outdated-claim-is-replaced.manual.js`.
