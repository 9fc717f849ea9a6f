# A replica gave two transactions one rowid (txn-506)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** Transactions that only inserted conflicted in 35 of 45 attempts, and committed an id twice in 8.
- **Cause:** A long insert used up each block before the other waiters woke. After three blocks, they took SQLite's choice without a reservation.
- **Fix:** The fiber that receives a block serves the waiters in order. A transaction without a block moves to the primary. `AdoptRowid` refuses a rowid that another holds.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.SimultaneousInsertsOnAReplicaGetDistinctRowids`.
