# Inserts conflicted if their table had an FTS4 index (txn-509)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** 203 of 891 transactions that only inserted conflicted.
- **Cause:** A merge in the repetition inserted one more `%_segdir` row. It matched a later entry of the single list, and discarded the rowids before that.
- **Fix:** Rowids are matched per statement and table.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.OutlastsAMergeOfAFullTextIndex`.
