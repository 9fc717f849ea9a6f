# REPLACE of other rows made an insert conflict (txn-603)

- **Found by:** an independent check (a model) of this release's transaction fixes. Release 0.4.0 does not have it.
- **Symptom:** A concurrent transaction that only inserted got `SQLITE_BUSY_SNAPSHOT` after another writer had replaced 100 older rows and a newer one, but not the reserved rowid.
- **Cause:** Explicit rowids are merged into ranges with gaps, after 64 ranges in a transaction or 256 in a table. The merged range covered the reservation. This came with the fix of R7.
- **Fix:** An explicit rowid that this primary has allocated and that nobody has reserved is not recorded, because no reservation can get it. The writer counts as a user of the table, so that its run is kept.
- **Cost:** One lock for each explicit rowid of an `AUTOINCREMENT` table. A merged range can still cause a conflict if a writer inserts a rowid above the reservation that was never allocated.
- **Test:** `database.RowidReservation.OutlastsTheReplacementOfLowerAndHigherRows`.
