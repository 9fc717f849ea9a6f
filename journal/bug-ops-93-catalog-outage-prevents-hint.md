# No location hint is created during a catalog outage (ops-93, open)

- **Found by:** the independent check of the fix of ops-80.
- **Symptom:** If the catalog's bucket fails within one round trip after a creation, a third region gets no location hint. Its nodes answer 503 for that database during the outage.
- **Cause:** Since ops-80, `WriteLocationHint` reads the catalog entry before it creates a hint.
- **Why it is open:** A hint that is stored without that read can replace a lost manifest, and let a live name be created twice (ops-80). No fix was tried.
- **Test:** `open/ops-93`, which is expected to fail.
