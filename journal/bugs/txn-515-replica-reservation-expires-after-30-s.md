# A replica's reservation ended after 30 s (txn-515)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** An insert into an `AUTOINCREMENT` table conflicted if its transaction lasted 35 s.
- **Cause:** The primary ended each block after 30 s, whether or not a transaction used it.
- **Fix:** The replica renews the blocks of open transactions every 5 s, and a transferred transaction holds them on the primary. At the limit of 4,096 blocks, the least recently renewed one ends.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.RowidReservation.LastsAsLongAsTheTransactionOfAReplica`.
