# A replica's insert waited three round trips per row (txn-505)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** After a change of the primary, 100 rows took 30 s from 120 ms away. So did any insert into a table with negative rowids.
- **Cause:** `RowidPool` took a refusal for a block that had not arrived, and asked again for each row.
- **Fix:** After one refusal the transaction asks no more, and the primary continues it from that request on. The script's insert takes 3 round trips instead of 250.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.PrimaryContinuesATransactionThatGetsNoBlock`.
