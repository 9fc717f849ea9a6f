# A token that was created right after a restore was refused (record-501)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** It got 401 permanently.
- **Cause:** A restore sets a revocation time, `iat` has whole seconds, and only the responses to revocations and deletions waited for the next second.
- **Fix:** The response to a restore waits too. The manual runs 64 restores at once instead of 16. A deletion by an expiry or a job has no response that could wait, and is unchanged.
- **Cost:** 0.5 to 1.5 s per restore with authentication.
- **Tests:** `backup/new-token-opens-restored-database`.
