# A cursor beyond the record limit lost its transaction (txn-510)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** A cursor with `INSERT ... RETURNING` of 15,000 rows and an audit trigger always got `LIMIT_EXCEEDED`.
- **Cause:** Two alternating tables recorded an entry per row, and the limit was checked after the cursor had streamed, when it could not take the lock.
- **Fix:** Each table has its own runs, and the limit is checked before the first chunk. A cursor may record 8 MiB after that chunk. Beyond that the error remains, because its rows cannot be recalled.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.CursorBeyondTheRecordLimitKeepsItsTransaction`. `ConcurrentTransaction.TakesTheLockForWhatItCannotRecord` now uses rowids with gaps, since alternating tables no longer reach the limit.
