# An id was committed twice after a change of the primary (txn-514)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** Transactions of the old and of the new primary both got id 1. With a deletion in between, both committed.
- **Cause:** `AdoptRowid` accepted the first because it was at least SQLite's choice, and the second because its reservation existed.
- **Fix:** It refuses a rowid that another transaction holds, so the older transaction conflicts.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.RowidOfAnEarlierPrimaryDoesNotTakeIt`, and both serial checkers.
