# A reserved rowid of one table was committed in another, which had used it (txn-601)

- **Found by:** an independent check (a model) of this release's transaction fixes. Release 0.4.0 has it too.
- **Symptom:** A concurrent transaction inserted into two tables, one through a trigger. After a `VACUUM`, or a `DROP TABLE` under `auto_vacuum`, its `COMMIT` stored id 1 in a table whose `AUTOINCREMENT` had used 1 to 100.
- **Cause:** Recorded rowids and reservations name a table by its root page, which those statements give to another table. One table moving onto the other's page suffices.
- **Fix:** The guest reports `VACUUM` and each moved root page, and a restore reports itself. Their commit raises the allocator's `initial_lsn_`, so no reservation for an earlier state proves a rowid unused, and no block is reserved for one.
- **Cost:** See [the design](../recorded-inputs.md#root-pages).
- **Test:** `database.RowidReservation.DoesNotMoveToAnotherTableWithItsRootPage`.
