# A trigger at COMMIT took a reserved rowid (txn-502)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** A trigger that fired only in the repetition inserted id 1, which another transaction had reserved. A consumer deleted the row, and id 1 committed again.
- **Cause:** Without a recorded rowid, the replay passed SQLite's choice as the recorded one, and `AdoptRowid` never consulted the reservations.
- **Fix:** Such a row gets a new allocation, also when a transaction moves to a newer snapshot. Reservations have holders, and bind writers even after their run is forgotten.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.InsertThatOnlyTheCommitMakesSkipsIt`, `RowidAllocator.ReservationOutlastsItsForgottenRun`, and both serial checkers.
