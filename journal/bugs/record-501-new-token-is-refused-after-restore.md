# A token that was created right after a restore was refused (record-501)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** It got 401 permanently.
- **Cause:** A restore sets a revocation time, `iat` has whole seconds, and only the responses to revocations and deletions waited for the next second.
- **Fix:** Each creation waits for the revocation time in its manifest, which also covers a name that an expiry or a job has just freed. A first fix used the delay of revocations, but that knows only broadcast times, and missed one that a store's rounding had put ahead. The manual runs 64 restores at once instead of 16.
- **Cost:** With authentication, up to 1.3 s per restore, or 2.3 s if the store rounds timestamps up.
- **Tests:** `backup/new-token-opens-restored-database`, `auth/new-token-opens-successor-of-expired-database`.
