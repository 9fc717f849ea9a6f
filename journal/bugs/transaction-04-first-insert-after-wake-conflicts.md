# The first concurrent inserts of a primary can conflict (transaction-04, fixed)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** One conflict among 2,067 commits of transactions that only insert. It came on a table without `AUTOINCREMENT`.
- **Cause:** Writers report such a table's rowids only after the primary's first interactive transaction. That transaction does not see an earlier insert that is still unconfirmed, and reserves the same rowid.
- **Fix:** A concurrent transaction starts only when the commits from before the tracking are confirmed, which delays at most the first ones of a primary by one commit. With `transaction_mode = concurrent`, tracking starts at the wake.
- **Not chosen:** Always tracking costs a host call per inserted row. Two noisy pairs of `warm-sql` runs neither showed nor excluded a cost of 10%.
- **Remaining:** A program that is executing when the tracking starts reports nothing.
- **Tests:** `ConcurrentTransaction.FirstOfAPrimarySkipsTheRowidOfAnUnconfirmedInsert`. The script that showed the bug held the commit until the transaction had inserted, which the fix rules out.
