# A crashed creation stops the collection of a cancelled relocation (ops-91)

- **Found by:** the independent check of the second fixes of ops-53 and ops-70.
- **Symptom:** A database is deleted during its relocation, and a node crashes while it creates that name in the target bucket. The copied layers stay, and each pass logs "a location hint has replaced manifest".
- **Cause:** `CheckManifestWasNotLost` assumes that a catalog entry points to a relocation's target only after the commit (M4). A creator (N3) also points it to a tombstone that names no database.
- **Fix:** Since ops-55's second fix, a tombstone shows whether it descends from a record's revision. The collector proceeds if it does, and if it has the revocation time that a creator copies from the deleted database.
- **Cost:** None.
- **Test:** `slow/ops-91`.
