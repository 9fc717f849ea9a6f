# ROLLBACK TO released a reserved rowid (txn-513)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** A transaction inserted again after `ROLLBACK TO`. Another writer got one of its undone rowids, and its `COMMIT` conflicted.
- **Cause:** A table's sole user erased all allocations above SQLite's choice, although its repetition needs the undone ones too. Deleting its newest rows had the same effect.
- **Fix:** Nothing is erased below a reservation. A transaction reuses its own reserved rowid, so a single client still gets SQLite's.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.OutlastsTheUndoingOfItsInsert`.
