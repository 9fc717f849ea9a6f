# A crashed creation stops the collection of a cancelled relocation (ops-91, open)

- **Found by:** the independent check of the second fixes of ops-53 and ops-70.
- **Symptom:** A database is deleted during its relocation, and a node crashes while it creates that name in the target bucket. The copied layers stay, and each pass logs "a tombstone has replaced the lost manifest".
- **Cause:** `CheckManifestWasNotLost` assumes that a catalog entry points to a relocation's target only after the commit (M4). A creator (N3) also points it to a tombstone that names no database.
- **Why it is open:** That check keeps the layers of a live database whose manifest is lost (ops-55). A narrower condition permits more deletions, for a bug that loses no data.
  A fix that trusted a tombstone with a revocation time deleted a live database's layers (ops-121), and was undone.
  The check stops applying once the name is created in that bucket.
- **Test:** `open/ops-91`, which is expected to fail.
