# A purge in a catalog outage gets 504 after 2 minutes (ops-131)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** The purge changes nothing and gets 504 after 120 s. `docs/regions.md` said 503. A deletion gets 504 after 30 s and has taken effect.
- **Cause:** `PurgeDatabases` retries until `kPurgeTimeout`, and reported every timeout as an unknown outcome.
- **Fix:** The timeout is a 503 if no attempt has selected a database, because erasure starts only after that. An attempt can have finished an earlier request's relocation or deletion, as a listing does too.
- **Cost:** None. The answer still takes 2 minutes, and a deletion still gets 504.
- **Test:** `purge/catalog-outage-is-retryable.slow.js`, which also undeletes the database after the 503.
