# An id that an UPDATE had assigned was committed again (txn-604)

- **Found by:** an independent check (a model) of this release's transaction fixes. Release 0.4.0 has it too.
- **Symptom:** Another writer inserted id 2, changed it to the reserved id 1, and deleted the row. The holder then committed id 1, although the sequence was 2.
- **Cause:** `OP_Insert` reported no rowid of an `UPDATE`.
- **Fix:** An `UPDATE` that assigns the rowid reports it like an `INSERT`.
- **Cost:** One host call for each such row of an `AUTOINCREMENT` table.
- **Test:** `database.RowidReservation.RowidThatAnUpdateHasAssignedIsNotUsedAgain`.
