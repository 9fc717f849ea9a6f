# A missing pin let collection destroy a live fork (ops-53, partly open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** With its pin missing, a fork passed `verify`, and became permanently `CORRUPT` once its deleted source was collected.
  Likewise, a database whose deleted manifest was missing was purged after the grace period instead of the retention period.
- **Cause:** Collection took the absence of one object as permission to delete.
- **Fix:** `verify` and each visit of the collector read the pins between a live fork and the owners of its current layers. They report a missing pin, and store an undecodable placeholder.
  That stops every deletion of the source's layers until the pin is put back, or the fork no longer needs it.
  Deriving the pin was rejected: that caused ops-72, and one pin stands for all pins of its version.
  A database without a deleted manifest is kept for the retention period if its name's tombstone is its own, and shows neither a relocation nor a purge.
- **Cost:** Three GETs per visit of a fork and ancestor that it inherits through. A placeholder fails the source's purge.
  A deletion by 0.1.0 and an interrupted purge by 0.2.0 leave no purge hint, and are now collected after the retention period.
- **Still open:** The source's layers can be deleted between the loss and the fork's next visit, and a pass can take hours. A pin that only restore history or a deleted fork needs is not checked.
  To notice the loss itself, each deletion would have to read every record of the bucket, or each fork would have to store a second object.
  A lost deleted manifest still ends retention if the name was reused, because no other object has the time or mode of that deletion.
- **Tests:** The four scripts `ops-53`, of which two are expected to fail, and `Purge.FailsAfterTheCollectorHasFoundTheMissingPinOfAForkOrItsAncestor`.
