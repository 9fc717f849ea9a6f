# A purge in a catalog outage gets 504 after 2 minutes (ops-131, open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** The purge changes nothing and gets 504 after 120 s. `docs/regions.md` said 503. A deletion gets 504 after 30 s and has taken effect.
- **Cause:** `PurgeDatabases` retries until `kPurgeTimeout`, and reports every timeout as an unknown outcome.
- **Why it is open:** A 503 requires proof that no attempt wrote anything, which the purge does not track. The 504 is safe. No fix was tried, and the page now states it.
- **Test:** `open/ops-131`, which is expected to fail.
