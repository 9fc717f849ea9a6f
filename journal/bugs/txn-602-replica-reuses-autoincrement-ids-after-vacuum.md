# A replica reused AUTOINCREMENT ids after VACUUM (txn-602)

- **Found by:** an independent check (a model) of this release's transaction fixes. Release 0.4.0 has it too.
- **Symptom:** After a `VACUUM`, during which no transaction was open, single inserts through a replica committed the ids 13 to 18 in a table that had used 1 to 1000.
- **Cause:** The replica kept its block of rowids for a root page that now belonged to another table, and the primary still held that reservation.
- **Fix:** The guest reports `VACUUM` and each moved root page, and a restore reports itself. Their commit raises the allocator's `initial_lsn_`, so no reservation for an earlier state proves a rowid unused, and no block is reserved for one. A replica drops its blocks when the schema cookie changes.
- **Cost:** See [the design](../recorded-inputs.md#root-pages).
- **Test:** `database.RowidReservation.ReplicaUsesNoBlockOfARootPagesFormerTable`.
