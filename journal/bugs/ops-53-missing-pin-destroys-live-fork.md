# A missing pin let collection destroy a live fork (ops-53, open for objects of earlier releases)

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
- **Second fix:** That left two losses: a deletion of the source's layers before the fork's next visit, and a lost deleted manifest whose name was reused.
  Each fork now stores its pin twice, which also covers the pins that only restore history or a deleted fork needs. The copy is under the same prefix, so it needs no further listing, and earlier releases respect it.
  Each restorable deletion also stores an empty marker. Retention then counts from the name's revocation time, which is at least the deletion time, and the source's purge keeps such a fork.
- **Its cost:** One concurrent PUT per fork, one more GET per pinned version whenever layers are deleted, and one serial PUT per restorable deletion. Each object also takes a DELETE.
  If 0.2.0 releases a pin, the copy keeps the layers until the fork is retired. A purge by 0.2.0 or a delayed PUT can leave an empty marker forever.
- **Rejected:** Finding the forks by their records takes 400,000 GETs per purge or collection of one database, and 1.6e11 per pass if each of 400,000 databases has garbage.
  Using the revocation time without a marker would keep a cancelled import's layers for as long as its name is deleted daily.
- **Third fix:** The collector and `verify` store a missing copy. The race with the pin's release, for which this had been rejected, is G4's own: store the copy, then read the manifest, and delete the copy if the version is no longer retained.
  A copy that a crash leaves is like one that 0.2.0 left, which is already collected. It costs two GETs and a PUT, once per fork. A lost copy of a newer fork is replaced too, so two losses must now fall between two visits.
- **Still open:** A loss before the first visit, because the fork is then found only by reading every record. The loss of both objects between two visits, as for any number of copies.
  A deletion by 0.2.0 gets no marker. That would cost a GET for each visit of every deleted database, for a case that ends one retention period after the last node of 0.2.0.
- **Tests:** The four scripts `ops-53`, `Purge.KeepsAForkThatLostItsPinAfterTheCollectorHasStoredItsCopy`, `Purge.FailsAfterTheCollectorHasFoundTheMissingPinOfAForkOrItsAncestor` and `Purge.KeepsARestorableForkOfAReusedNameWhileOneOfItsObjectsIsMissing`.
  `open/ops-53-previous-release-fork-loses-pin.js` is expected to fail.
