# A relocation rolls back a long transaction (ops-112, open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A transaction that began after a move is rolled back after about 30 s. `docs/regions.md` said that the relocation waits.
- **Cause:** After `kForcedReleaseFailureCount` failed attempts, the relocation forces the release.
- **Why it is open:** Without that, a database that always has an open transaction would never relocate. No acknowledged write is lost. No fix was tried, and the page now states it.
- **Test:** `open/ops-112`, which is expected to fail.
