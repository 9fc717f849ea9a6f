# A table rebuild gave a reserved rowid to another table (record-601)

- **Found by:** an independent tester (a model) of the fix of `txn-601`. Release 0.4.0 has it too.
- **Symptom:** A concurrent transaction that was open during a migration committed an `AUTOINCREMENT` id again.
- **Cause:** Reservations are keyed by root page. Only `auto_vacuum`'s moves were reported, but the next `CREATE TABLE` also reuses the page that a plain `DROP` frees.
- **Fix:** Every destroyed B-tree of the main database ends the reservations.
- **Cost:** A concurrent insert that is open across a `DROP` can conflict.
- **Tests:** `database.RowidReservation.DoesNotMoveToATableThatReusesAFreedRootPage`.
