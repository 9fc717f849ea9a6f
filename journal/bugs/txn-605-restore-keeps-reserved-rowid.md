# A reservation survived a restore in place (txn-605)

- **Found by:** an independent check (a model) of this release's transaction fixes. Release 0.4.0 has it too.
- **Symptom:** While a concurrent transaction held id 1, a restore was undone. The restored table had used and deleted the ids 1 and 2, and the transaction committed 1 again.
- **Cause:** A restore replaces tables and their sequences without passing through the allocator.
- **Fix:** The guest reports `VACUUM` and each moved root page, and a restore reports itself. Their commit raises the allocator's `initial_lsn_`, so no reservation for an earlier state proves a rowid unused, and no block is reserved for one.
- **Cost:** See [the design](../recorded-inputs.md#root-pages).
- **Test:** `database.RowidReservation.DoesNotSurviveARestore`.
