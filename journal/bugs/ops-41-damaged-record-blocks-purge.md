# A damaged database record or pin blocked a purge (open for a pin)

**Found by.** The independent check of the operator's tools, by reading.

**Symptom.** A deletion with purge deleted the database, and then got 500 `CORRUPT` with the object's key. The layers remained.

**Cause.** The record names the database's pin on its source, and a pin names the layers that a fork needs.
Ignoring a pin would delete a live fork's layers, and ignoring a record would report success while a purged source's layers stay pinned.

**Fix.** The purge knows the name and id of the deleted database, finds its pin by listing the pins, and replaces the record. It never replaces a live database's record.
A lost record, and that of a purged ancestor, get their pin in the same way.

**Cost and limits.** No request without damage. A damaged pin still fails the purge. Deriving it from its fork deleted live layers (ops-72), and was removed.
The purge of a damaged manifest still needs every record of the bucket, because any of them may be that database's.

**Tests.** The three scripts `ops-41`, of which two are expected to fail, `Purge.DamagedRecords*`, `Purge.HintWithADamagedRecord*` and `Purge.DamagedPin*`.
