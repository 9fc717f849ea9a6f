# A deleted explicit rowid was used again (R7)

- **Found by:** the project's own review. It was a known issue of 0.4.0.
- **Symptom:** Another writer inserted a reserved rowid explicitly and deleted it. The holder then committed that `AUTOINCREMENT` id again.
- **Cause:** The allocator never learned of explicit rowids. That included one between the holder's snapshot and its reservation, and the holder's own on a replica.
- **Fix:** SQLite reports them, and `AdoptRowid` refuses a rowid below the sequence that one may have used. The holder then conflicts.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.DeletedExplicitRowidIsNotUsedAgain` and `ReplicaSkipsTheTransactionsOwnDeletedRowid`, `RowidAllocator.NoExplicitRowidIsAdoptedAfterItsEntryWasMerged`, `sql.InputSource.ReportsEachExplicitRowidOfAnAutoincrementTable`.
