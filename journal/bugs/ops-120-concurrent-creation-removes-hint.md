# A creation that got 409 removed the live database's hint (ops-120)

- **Found by:** the independent check of the second fix of ops-55.
- **Symptom:** Two regions created one name at once. The loser's bucket was left without a location hint, so its nodes answered 503 during a catalog outage.
- **Cause:** `PrepareTombstone` took a placeholder beside a missing catalog entry for the loss of that entry, and cleared it. It had read the entry before the other creation.
- **Fix:** It reads the entry again after the placeholder, and starts over if that has changed (N6).
- **Cost:** One GET in that case.
- **Test:** `relocation/concurrent-creation-keeps-hint.js`.
