# No location hint is created during a catalog outage (ops-93)

- **Found by:** the independent check of the fix of ops-80.
- **Symptom:** If the catalog's bucket fails within one round trip after a creation, a third region gets no location hint. Its nodes answer 503 for that database during the outage.
- **Cause:** Since ops-80, `WriteLocationHint` reads the catalog entry before it creates a hint.
- **Fix:** With N6 (ops-55), a hint in the entry's bucket counts as a missing manifest. So from format level 3, a writer that cannot read the entry within 1 s creates the hint anyway.
  Release 0.2.0 lacks N6, so the read is still required during a rolling upgrade.
- **Cost:** During the outage, the hint is up to 1 s late.
- **Test:** `relocation/hints-are-stored-in-catalog-outage.js`. It now waits for the hint instead of 2 s.
