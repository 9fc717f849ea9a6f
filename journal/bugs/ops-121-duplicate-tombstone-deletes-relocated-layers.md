# The fix of ops-91 deleted a relocated database's layers (ops-121)

- **Found by:** the independent check of the fix of ops-91.
- **Symptom:** A relocated database's manifest was lost, and a duplicate of a crashed creator's PUT replaced it. The collector deleted the layers, so restoring the manifest did not help.
- **Cause:** `CheckManifestWasNotLost` took a revocation time as proof that a creator had pointed the entry to that tombstone. The duplicate has one too.
- **Fix:** The fix of ops-91 is undone. The third fix of ops-55 does not make it safe: two duplicates, or one on MinIO, still store such a tombstone.
- **Cost:** ops-91 is open again.
- **Tests:** `relocation/duplicate-tombstone-keeps-layers.slow.js` and `LostManifest.RepeatedTombstoneWithARevocationTimeKeepsRelocatedLayers`.
