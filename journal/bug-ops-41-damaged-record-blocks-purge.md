# A damaged database record or pin blocked a purge

**Found by.** The independent check of the operator's tools, by reading.

**Symptom.** A deletion with purge deleted the database, and then got 500 `CORRUPT` with the object's key. The layers remained.

**Cause.** The record names the database's pin on its source, and a pin names the layers that a fork needs.
Ignoring a pin would delete a live fork's layers, and ignoring a record would report success while a purged source's layers stay pinned.

**Fix.** Both are derived from other objects.

- The purge knows the name and id of the deleted database, finds its pin by listing the pins, and replaces the record. It never replaces a live database's record.
  A lost record, and that of a purged ancestor, get their pin in the same way.
- A live fork's damaged pin keeps the inherited layers of the fork's oldest retained snapshot and of the pins on the fork. G4 already deletes a pin by that rule.
  The other pins of that version are then read too.

**Cost and limits.** No request without damage. A damaged pin still fails the purge if its fork is damaged, deleted or relocated, until that fork is purged or collected.
The purge of a damaged manifest still needs every record of the bucket, because any of them may be that database's.

**Tests.** The script `ops-41`, `Purge.DamagedRecords*`, `Purge.HintWithADamagedRecord*` and `Purge.DamagedPin*`.
