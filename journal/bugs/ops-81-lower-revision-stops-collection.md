# A replaced hint with a lower revision stopped collection (ops-81)

- **Found by:** the independent check of the fixes of ops-52 to ops-55.
- **Symptom:** A deleted database was never collected, and each pass rewrote its name's tombstone.
- **Cause:** Since ops-55, revisions start at the wall time. A replacement from an earlier clock or from 0.2.0 made the database look like an unfinished creation, and each cancellation added only 1.
- **Fix:** The cancellation exceeds every lost revision at once. The lost manifest may have been live, so that needs a catalog entry for another bucket, or a later database in this one.
- **Cost:** Such a database also waits for `creation_timeout`. Without that evidence, its layers stay until the name is reused or it is purged.
- **Tests:** The script `ops-81`, also with `MIXED=1`, and `LocationHint.ReplacementOfALostRelocatedManifestKeepsItsLayers`.
