# A purge beside a damaged pin deleted the layers of a new fork (ops-72)

- **Found by:** the independent check of the fixes of ops-41 and ops-46 to ops-48.
- **Symptom:** A fork of a fork got 201, and was permanently `CORRUPT`.
- **Cause:** The fix of ops-41 derived a damaged pin from the oldest snapshot that its fork's history links reach. A compaction raises the version without a link,
  so an older version could still be pinned, although its layers were not counted.
- **Fix:** The derivation is removed. A damaged pin keeps every layer of its source.
- **Cost:** It fails the source's purge again (ops-41).
- **Tests:** The script `ops-72`, and `Purge.DamagedPinOfALiveForkDeletesNoLayer`, which replaces the two tests of the derivation.
